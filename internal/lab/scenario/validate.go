package scenario

import (
	"errors"
	"fmt"
	"reflect"
	"regexp"
	"slices"
	"strings"

	"nsfr/internal/lab/runner"
	"nsfr/internal/lab/topology"
	"nsfr/internal/platform/yamlfile"
)

// The values of the steps wait and dump.
const (
	waitProtected = "protected"
	waitRecovered = "recovered"
	waitQuiet     = "quiet"
	dumpConverged = "converged"
	dumpNow       = "now"
)

// stepKinds lists each action with the options that it takes beside mode.
var stepKinds = [][]string{
	{"fault", "target", "pick", "for", "value", "peer", "one_way", "every", "file", "behavior", "config", "effect", "error"},
	{"sleep"},
	{"churn", "target", "pick"},
	{"wait", "target", "timeout"},
	{"dump", "target"},
	{"expect", "target", "any", "within", "throughout"},
	{"save", "target", "as"},
	{"steps", "target", "pick", "repeat", "batch"},
	{"parallel"},
	{"random", "target"},
	{"detach"},
}

// getAction returns the name of the step's action.
func (s Step) getAction() (string, error) {
	var keys, actions []string
	value := reflect.ValueOf(s)
	for _, field := range reflect.VisibleFields(value.Type()) {
		if fieldValue := value.FieldByIndex(field.Index); !field.Anonymous && !fieldValue.IsZero() {
			if keys = append(keys, getTagName(field, "yaml")); fieldValue.CanInt() && fieldValue.Int() < 0 {
				return "", fmt.Errorf("%s %v is negative", keys[len(keys)-1], fieldValue)
			}
		}
	}
	for _, kind := range stepKinds {
		if actions = append(actions, kind[0]); !slices.Contains(keys, kind[0]) {
			continue
		}
		for _, key := range keys {
			if !slices.Contains(kind, key) && key != "mode" {
				return "", fmt.Errorf("a step with %s takes no %s", kind[0], key)
			}
		}
		return kind[0], nil
	}
	return "", fmt.Errorf("a step needs one of %s", strings.Join(actions, ", "))
}

func getTagName(field reflect.StructField, key string) string {
	name, _, _ := strings.Cut(field.Tag.Get(key), ",")
	return name
}

// bindTarget replaces "$" by the routers of the enclosing block.
func bindTarget(target runner.Target, scope []*topology.Router) (runner.Target, error) {
	if routers, _ := target.Split(); routers != "$" {
		return target, nil
	}
	if len(scope) == 0 {
		return "", fmt.Errorf("target %q is outside a block of steps", target)
	}
	return target.WithRouters(scope...), nil
}

// validator checks steps, and prepares the topology for their faults.
type validator struct {
	network    *topology.Topology
	savedNames map[string]bool
	// peakChurnRate is the highest rate of a churn step.
	peakChurnRate int
	// faults are those of the steps, without the random ones.
	faults []runner.Fault
}

func (v *validator) validateSteps(path yamlfile.Path, steps []Step, scope []*topology.Router) error {
	for index, step := range steps {
		stepPath := append(slices.Clip(path), index)
		routers, err := v.validateStep(step, scope)
		if err != nil {
			return yamlfile.Errorf(stepPath, "%w", err)
		}
		if step.Target == "" && scope != nil {
			routers = scope
		}
		if err := v.validateSteps(append(slices.Clip(stepPath), "steps"), step.Steps, routers); err != nil {
			return err
		}
		if err := v.validateSteps(append(slices.Clip(stepPath), "parallel"), step.Parallel, scope); err != nil {
			return err
		}
	}
	return nil
}

// validateStep returns the routers that the step can select.
func (v *validator) validateStep(step Step, scope []*topology.Router) ([]*topology.Router, error) {
	action, err := step.getAction()
	if err != nil {
		return nil, err
	}
	if step.Target, err = bindTarget(step.Target, scope); err != nil {
		return nil, err
	}
	routers, err := step.Target.SelectRouters(v.network)
	if err != nil {
		return nil, err
	}
	if step.Pick > len(routers) {
		return nil, fmt.Errorf("pick %d exceeds the %d routers of the target", step.Pick, len(routers))
	}
	return routers, v.validateAction(action, step, routers)
}

func (v *validator) validateAction(action string, step Step, routers []*topology.Router) error {
	switch action {
	case "fault":
		v.faults = append(v.faults, step.Fault)
		_, err := regexp.Compile(step.Error)
		return errors.Join(err, v.validateFault(step.Fault))
	case "churn":
		if *step.Churn < 0 {
			return fmt.Errorf("churn %d is negative", *step.Churn)
		}
		v.peakChurnRate = max(v.peakChurnRate, *step.Churn)
	case "wait":
		return errors.Join(validateChoice(action, step.Wait, waitRecovered, waitProtected, waitQuiet), rejectTarget(action, step.Wait, waitQuiet, step.Target))
	case "dump":
		return errors.Join(validateChoice(action, step.Dump, dumpNow, dumpConverged), rejectTarget(action, step.Dump, dumpConverged, step.Target))
	case "expect":
		parsed, err := parseCondition(step.Expect)
		if err == nil && parsed.savedName != "" && !v.savedNames[parsed.savedName] {
			err = fmt.Errorf("no earlier step saves a value as %s", parsed.savedName)
		}
		return err
	case "save":
		if step.As == "" {
			return errors.New("a step with save needs as")
		}
		v.savedNames[step.As] = true
		_, err := parseQuery(step.Save)
		return err
	case "parallel":
		if v.network.File.GetMachineCount() > 1 {
			return errors.New("parallel needs a lab of one machine; a target with several routers works on any lab")
		}
	case "random":
		return step.Random.validate(v, routers)
	}
	return nil
}

func (v *validator) validateFault(fault runner.Fault) error {
	if err := fault.Validate(v.network); err != nil {
		return err
	}
	return fault.Prepare(v.network)
}

func validateChoice(key, value string, choices ...string) error {
	if !slices.Contains(choices, strings.ToLower(value)) {
		return fmt.Errorf("%s %q is not one of %s", key, value, strings.Join(choices, ", "))
	}
	return nil
}

// rejectTarget checks the action's value global, which covers the whole lab.
func rejectTarget(action, value, global string, target runner.Target) error {
	if strings.EqualFold(value, global) && target != "" {
		return fmt.Errorf("\"%s: %s\" covers the whole lab and takes no target", action, global)
	}
	return nil
}
