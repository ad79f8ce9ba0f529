package workload

import "errors"

func (u *Universe) loadDumps() error {
	return errors.New("rib_file and update_file are not supported")
}
