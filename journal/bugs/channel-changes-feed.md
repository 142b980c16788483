# The script of a channel's cuts failed now and then

**Found by** running it on a busy machine.

**Showed.** Oslo was billed for 202 frames of the studio, and was said to have aired 200.

**Cause, by reading.** The script counted one twin's frames. A site is billed for either's, and the two are stopped a moment apart.

**Fix.** It counts both, with the same margin. It has passed its one run since.
