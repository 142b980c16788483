# A dip of the source's line under a slate costs the next feed a second

Found by an independent check of the record under load.

**Showed.** A dip of 0.3 s cost another feed about a second. It depends on timing, and passed once since.

**Cause.** Only partly traced.

**Not mended.** The script of this name is an expected failure.
