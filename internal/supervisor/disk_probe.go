package supervisor

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"sync"

	"nsfr/internal/chassis/fabric"
)

// diskProbeName is the argument 0 with which this executable runs runDiskProbe and nothing else.
const diskProbeName = "nsfr-disk-probe"

func init() {
	if len(os.Args) > 1 && os.Args[0] == diskProbeName {
		runDiskProbe(os.Args[1], os.Args[2:])
		os.Exit(0)
	}
}

// runDiskProbe reads the directory of each of memberNames, and then writes its member number to standard output.
func runDiskProbe(routerDirectory string, memberNames []string) {
	var readers sync.WaitGroup
	for _, name := range memberNames {
		if member, err := fabric.ParseMember(name); err == nil {
			readers.Go(func() {
				inspectProcessDirectory(member, GetProcessDirectory(routerDirectory, member))
				fmt.Println(int(member))
			})
		}
	}
	waitWithTimeout(&readers, inspectionTimeout)
}

// readRespondingDisks calls read, on a goroutine of its own, for each of members whose disk responds before
// ctx ends. A subprocess reads each disk first: a thread that waits for one can outlive SIGKILL, and
// would keep the supervisor's lock and endpoint from its successor. If it fails, every disk is read.
func readRespondingDisks(ctx context.Context, routerDirectory string, members []fabric.Member, read func(fabric.Member)) {
	if len(members) == 0 {
		return
	}
	command := exec.CommandContext(ctx, "/proc/self/exe", routerDirectory)
	command.Args[0], command.Env = diskProbeName, append(os.Environ(), "GOMAXPROCS=1")
	for _, member := range members {
		command.Args = append(command.Args, member.String())
	}
	output, err := command.StdoutPipe()
	if err == nil {
		forkMutex.Lock()
		err = command.Start()
		forkMutex.Unlock()
	}
	go func() {
		isRead := map[fabric.Member]bool{}
		if err == nil {
			for {
				var member fabric.Member
				if _, err := fmt.Fscanln(output, &member); err != nil {
					break
				}
				isRead[member] = true
				go read(member)
			}
			if command.Wait() == nil || ctx.Err() != nil {
				return
			}
		}
		for _, member := range members {
			if !isRead[member] {
				go read(member)
			}
		}
	}()
}

// listOtherMembers returns every process of the router except c's.
func (c *child) listOtherMembers() (members []fabric.Member) {
	for member := range fabric.CardMember(c.files.Chassis.CardCount) {
		if member != c.member {
			members = append(members, member)
		}
	}
	return members
}
