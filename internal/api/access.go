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

// userKey stores the result of authorize in the context of a request.
type userKey struct{}

// GetUser returns the name under which the history and the log record the request of ctx.
func GetUser(ctx context.Context) string {
	name, _ := ctx.Value(userKey{}).(string)
	return name
}

// authorize returns the user of request, ErrUnauthorized or ErrForbidden.
func (s *server) authorize(request *http.Request) (userName string, err error) {
	scheme, secret, _ := strings.Cut(request.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") || secret == "" {
		return "", ErrUnauthorized
	}
	if subtle.ConstantTimeCompare([]byte(secret), s.token) == 1 {
		if name := request.Header.Get(userHeader); config.CheckTokenName(name) == nil {
			return localUser + name, nil
		}
		return localUser + "unknown", nil
	}
	hash := config.HashToken(secret)
	for _, token := range s.listTokens() {
		if subtle.ConstantTimeCompare(hash[:], token.SHA256[:]) == 1 {
			return token.Name, checkRole(token, request)
		}
	}
	return "", ErrUnauthorized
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
