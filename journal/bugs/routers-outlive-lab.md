# Routers outlived a killed lab and launcher

- **Found by:** an independent tester, a model.
- **Symptom:** After SIGKILL of both, all routers kept running.
- **Cause:** Each of the two ended the routers only if it survived the other.
- **Fix:** The launcher holds a pipe whose I/O signal is SIGKILL for its process group, so the kernel ends them. A parent-death signal was rejected, because a router's processes must outlive their supervisor.
- **Cost:** Not measured.
- **Tests:** `fleet/TestLabKilledWithLauncher`
