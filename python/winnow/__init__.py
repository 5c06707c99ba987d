"""Client of the Winnow HTTP API. It needs only the standard library."""

from .client import Client
from .model import Job, Reason, Table, WinnowError

__all__ = ["Client", "Job", "Reason", "Table", "WinnowError"]
