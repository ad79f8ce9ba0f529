# An upgrade ended the supervisor or a held standby, or could not begin

- **Found by:** a model that tested 00381d8b.
- **An invalid config file** ended the supervisor in the last step, because its successor looked there for the state directory. A supervisor that runs a stored executable now takes the
  directory from that executable's path, which also works after a predecessor of 00381d8b. For a return to 00381d8b, it sets `NSFR_STATE_DIRECTORY` (`router/TestUpgradeWithInvalidConfigFile`).
- **A held standby** was told to exit, and never came back. A held processor now refuses the check and the restart (`router/TestUpgradeWithHeldStandby`).
- **A supervisor from another path** took every selection for outdated. The adopted processes had tied it to the installed file of the previous supervisor, which they knew from their
  environment. Each supervisor now writes its path to the file `installed-executable`, and all read it there (`router/TestUpgradeAfterSupervisorFromOtherPath`). Storing the writer's path in the
  selection was rejected: a router that is started from another file would then ignore that file.
- **Cost:** One more file in the state directory. Processes of 00381d8b ignore it and the hold, so the last two fixes apply from the next upgrade on.
