# Bug 1241: Two colliding names that alternate fail an accepted job (open)

**Found by** a model tester of the fix of K49, with two names that were constructed to collide under one seed. Release 4.0.0 has it too.

**Cause.** A load stores a binding at each change between two names of one hash. `CollidingBindings` keeps a task's bindings on the heap, and so limits them to 16,384.

**Not tried.** The bindings are in the order of their rows, so a task could stream them. Both names must be frequent, so with a seed that the input's author does not know, 100,000 such names collide with a probability below 1e-9.

**Test.** `NamedVertexAlgorithmTest.separatesCollidingNamesThatAlternate` is expected to fail.
