package supervisor

import (
	"context"
	"log/slog"
	"strings"
	"testing"
	"time"

	"nsfr/internal/chassis/fabric"
)

// cancelingLog calls cancel for every line.
type cancelingLog struct {
	strings.Builder
	cancel context.CancelFunc
}

func (l *cancelingLog) Write(line []byte) (int, error) {
	l.cancel()
	return l.Builder.Write(line)
}

// A signal to the process group ends the cards while the supervisor waits for the processors.
func TestCardThatExitsDuringShutdownIsNotRespawned(t *testing.T) {
	ctx, stopRouter := context.WithCancel(t.Context())
	cardContext, stopCards := context.WithTimeout(t.Context(), 10*time.Second)
	defer stopCards()
	log := &cancelingLog{cancel: stopRouter}
	options := Options{Executable: "true", StateDirectory: t.TempDir(), Logger: slog.New(slog.NewTextHandler(log, nil))}

	newChild(options, Provisions{}, fabric.CardMember(0)).supervise(ctx, cardContext)

	if text := log.String(); strings.Count(text, "\n") != 1 || !strings.Contains(text, "process started") {
		t.Errorf("log is %q, expected one start and no warning", text)
	}
}
