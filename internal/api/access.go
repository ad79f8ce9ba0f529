package api

import (
	"cmp"
	"context"
	"crypto/subtle"
	"net/http"
	"os"
	"os/user"
	"regexp"
	"strconv"
	"strings"
	"sync"

	"nsfr/internal/config"
)

const (
	// userHeader names the operating system user of a client. It counts only with the router's own token.
	userHeader = "Nsfr-User"
	// localUser stands for the router's own token. No name of a token has a colon.
	localUser = "local:"
	// internalPath begins the requests that only the router's own processes send.
	internalPath = "/internal/"
)

// readOnlyPost matches the POST requests that change and reveal nothing. A diff is not among
// them, because it would tell whether a guessed password is right.
var readOnlyPost = regexp.MustCompile(`^(` + ProcessPathPrefix + `card-\d+)?/v1/fib/lookup$`)

// userKey stores the user in the context of an authorized request, and tokenKey its config.Token, unless it has the router's own.
type (
	userKey  struct{}
	tokenKey struct{}
)

// GetUser returns the name under which the history and the log record the request of ctx.
func GetUser(ctx context.Context) string {
	name, _ := ctx.Value(userKey{}).(string)
	return name
}

// TokenSource supplies the named tokens of a server.
type TokenSource interface {
	// GetCachedSettings does not block. Its result may have revoked tokens.
	GetCachedSettings() ManagementSettings
	// GetCurrentSettings returns settings that reflect every commit which was acknowledged before the call.
	GetCurrentSettings(ctx context.Context) (ManagementSettings, error)
}

// authorize returns the context in which request is served.
func (s *server) authorize(request *http.Request) (context.Context, error) {
	ctx := request.Context()
	scheme, secret, _ := strings.Cut(request.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") || secret == "" {
		return nil, ErrUnauthorized
	}
	if subtle.ConstantTimeCompare([]byte(secret), s.token) == 1 {
		name := request.Header.Get(userHeader)
		if config.CheckTokenName(name) != nil {
			name = "unknown"
		}
		return context.WithValue(ctx, userKey{}, localUser+name), nil
	}
	token, err := s.findToken(ctx, config.HashToken(secret))
	if err != nil {
		return nil, err
	}
	return context.WithValue(context.WithValue(ctx, userKey{}, token.Name), tokenKey{}, token), checkRole(token, request)
}

// findToken consults the cache first, so that a client without a token causes no work in other processes.
func (s *server) findToken(ctx context.Context, hash config.TokenHash) (config.Token, error) {
	if s.tokens == nil {
		return config.Token{}, ErrUnauthorized
	} else if _, isCached := s.tokens.GetCachedSettings().FindToken(hash); !isCached {
		return config.Token{}, ErrUnauthorized
	}
	ctx, cancel := context.WithTimeout(ctx, discoveryTimeout)
	defer cancel()
	settings, err := s.tokens.GetCurrentSettings(ctx)
	if err != nil {
		return config.Token{}, Errorf(ErrNotActive, "the router cannot tell whether the token is revoked: %v", err)
	}
	token, exists := settings.FindToken(hash)
	if !exists {
		return token, ErrUnauthorized
	}
	return token, nil
}

func checkRole(token config.Token, request *http.Request) error {
	path := request.URL.Path
	isRead := request.Method == http.MethodGet || request.Method == http.MethodHead || readOnlyPost.MatchString(path)
	switch {
	case strings.Contains(path, internalPath):
		return Errorf(ErrForbidden, "%q is only for the router's own processes", path)
	case token.Role != config.RoleAdmin && (!isRead || strings.Contains(path, "/debug/")):
		return Errorf(ErrForbidden, "token %q has the role %s, but %s %q needs admin", token.Name, token.Role, request.Method, path)
	}
	return nil
}

// getOwnUserName returns the user who has started this process, also through sudo.
var getOwnUserName = sync.OnceValue(func() string {
	name := os.Getenv("SUDO_USER")
	if current, err := user.Current(); err == nil {
		name = cmp.Or(name, current.Username)
	}
	if config.CheckTokenName(name) != nil {
		return strconv.Itoa(os.Getuid())
	}
	return name
})
