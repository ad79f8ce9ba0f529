package config

// GetDefaultStateDirectory returns the state directory of a config file at
// configPath that names none.
func GetDefaultStateDirectory(configPath string) string {
	return (&Chassis{StateDirectory: defaultStateDirectory}).GetStateDirectory(configPath)
}
