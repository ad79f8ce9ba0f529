# Two kinds of disk damage were never repaired

- **Found by** an independent tester, a model.
- **Symptoms.** A card whose vote file had a cleared inode exited at every start. A standby whose whole directory was removed never became ready again.
- **Causes.** Only a missing file or a wrong checksum counted as damage, and a read error was fatal. A write created only the last level of its directory. A removed vote file was also not rewritten before the next election or commit.
- **Fix.** Errors of the device or the file system count as a lost vote. A damaged inode can be neither replaced nor removed, so the directory is exchanged for a copy of its other files. Writes create every missing directory, and the disk probe has a missing vote stored again.
- **Rejected.** Ignoring every read error: with wrong permissions on all ten votes, the router would begin again at revision 1.
- **Cost.** Not measured.
- **Tests.** `TestUnreadableVoteFileIsReplaced` and `TestRemovedDirectoriesAreRebuiltWhileRunning` in `internal/chassis/redundancy`. `TestUnreadableVoteFile` in `test/blackbox/router`.
