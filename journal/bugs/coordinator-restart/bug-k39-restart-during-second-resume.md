# K39: a restart during a second resume strands a coordinator

**Found by** the review of the restart protocol.

**Symptom.** One participant completed a switch while a second `cluster resume` replaced it on the others. If a restart then ended that command, the participant had another log. With the smallest majority, no further resume was possible.

**Cause.** The others had overwritten the identity to which they could have followed it.

**Fix.** `StoredState.replacedIdentities` keeps those identities until a later switch completes, and a member follows a peer that uses one. It keeps the later identity too, because another peer may complete that switch.
If it takes floors under a replaced identity, it drops the later ones: they began on a log that may diverge from the one whose entries it now accepts.

**Rejected.** Reverting the first participant is unsafe if the member that replaced the switch is an old image, because the switch may then have taken effect.

**Tests.** `RestartProtocolTest.aRestartDuringALaterCommandLeavesNoParticipantOnAnotherLog`. The Spin model has the new field and step.

**Cost.** `vote-gate` has one more component.
