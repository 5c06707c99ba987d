# Bug 227: running nodes load an expired certificate

**Found by** a model that read the reload of the credentials, and shown on a local cluster.

**Symptom.** A rotation was created on a machine whose clock was 4,000 days behind. `credentials check` passed, and after the promotion no client could connect.

**Cause.** Only a starting node checked the period of validity.

**Fix.** A reload checks every certificate except the one that the node presents, so that a rotation can still replace an expired one.

**Tests.** `ClusterCredentialsTest.keepsItsCredentialsIfANewCertificateIsNotValidNow` failed first. On the local cluster the check now fails, and the nodes keep their credentials.

**Cost.** None.
