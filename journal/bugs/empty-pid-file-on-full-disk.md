# A process that started on a full disk kept an empty pid file

**Found by** a model that tested the operator's tools, at `f7a2331`. Release 0.4.0 has it too. The runbooks then signal no process, and wait for it.

**Cause.** The process truncated the file and ignored the error of its write. Once root has used the reserved blocks of ext4, an ordinary user does not get the freed block back.

**Fix.** The file is overwritten in place, and a write that has failed is repeated every 2 s.

**Cost.** None.

**Test.** `router/TestPIDFileAfterRestartOnFullDisk`, which fails on `f7a2331`.
