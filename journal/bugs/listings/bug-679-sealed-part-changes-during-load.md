# Bug 679: a waiting job is refused when its sealed part arrives during a load

**Found by** a model tester who reviewed the fixes of repetitions and listings.

**Symptom.** While a sealed export was copied over an older one, a waiting job loaded it repeatedly, and was sometimes refused with `INPUT_CHANGED`.

**Cause.** A change during a load or an upload refused every job. The clients' loop had been fixed with bug 519.

**Fix.** A job with an input version returns to its wait, whether its driver or its client sees the change.

**Tests.** `SourceScenarioTest.waitsAgainIfASealedPartChangesDuringItsLoad` and `ConsumedMarkerTest.waitsAgainIfASealedPartChangesDuringItsUpload`.

**Cost.** While a part differs from its seal, the workers still load the input again, with a delay that doubles up to a minute. No poll reads the parts' versions.
