package daemon

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

const overridableAnnotation = "overridable"

// AllowOverride lets the last of several values win, for a flag that a unit file or a parent process also sets.
func AllowOverride(flags *pflag.FlagSet, name string) {
	cobra.CheckErr(flags.SetAnnotation(name, overridableAnnotation, nil))
}

// A strictValue refuses or corrects the input that pflag would drop or misread without an error.
type strictValue struct {
	pflag.Value
	isOverridable bool
	previousText  *string
}

func (v *strictValue) Set(text string) error {
	_, isList := v.Value.(pflag.SliceValue)
	switch valueType := v.Type(); {
	case strings.HasSuffix(valueType, "Slice"): // It is parsed as the first record of a CSV file.
		if strings.ContainsAny(strings.TrimRight(text, "\r\n"), "\r\n") {
			return errors.New("the value has several lines: separate the items with commas")
		}
	case strings.HasPrefix(strings.TrimPrefix(valueType, "u"), "int"): // A leading 0 would select base 8.
		number, isDecimal := new(big.Int).SetString(text, 10)
		if !isDecimal {
			return errors.New("expected a decimal integer")
		}
		text = number.String()
	}
	if !isList && !v.isOverridable && v.previousText != nil && *v.previousText != text {
		return fmt.Errorf("the flag takes one value, and already has %q", *v.previousText)
	}
	v.previousText = &text
	return v.Value.Set(text)
}

// executeStrictly runs root with arguments, and with a strictValue around each flag.
func executeStrictly(ctx context.Context, root *cobra.Command, arguments []string) error {
	wrapFlags(root)
	if command, _, err := root.Find(arguments); err == nil { // Execute reports an unknown command.
		if err := checkDetachedValues(command, arguments); err != nil {
			return err
		}
	}
	root.SetArgs(arguments)
	return root.ExecuteContext(ctx)
}

func wrapFlags(command *cobra.Command) {
	wrapFlag := func(flag *pflag.Flag) {
		if _, isWrapped := flag.Value.(*strictValue); isWrapped {
			return
		}
		_, isOverridable := flag.Annotations[overridableAnnotation]
		flag.Value = &strictValue{Value: flag.Value, isOverridable: isOverridable}
		if flag.DefValue == "0s" || flag.DefValue == "[]" { // The help omits these defaults only for pflag's own types.
			flag.DefValue = ""
		}
	}
	command.Flags().VisitAll(wrapFlag)
	command.PersistentFlags().VisitAll(wrapFlag)
	for _, subcommand := range command.Commands() {
		wrapFlags(subcommand)
	}
}

// checkDetachedValues refuses "--wait 30", because a flag whose value is optional leaves the next word to the positional
// arguments. It also refuses "--groups --dry-run", because any other flag takes the next word even if that is a flag.
func checkDetachedValues(command *cobra.Command, arguments []string) error {
	command.InitDefaultHelpFlag() // It also merges the inherited flags into command.Flags.
	for index := 0; index+1 < len(arguments) && arguments[index] != "--"; index++ {
		flag, hasValue := findFlag(command.Flags(), arguments[index])
		if flag == nil || hasValue {
			continue
		}
		next := arguments[index+1]
		if flag.NoOptDefVal != "" && resemblesValue(flag, next) {
			return fmt.Errorf("ambiguous argument %q after --%s: write --%[2]s=VALUE, or put the argument before the flag", next, flag.Name)
		}
		if nextFlag, _ := findFlag(command.Flags(), next); flag.NoOptDefVal == "" && (nextFlag != nil || next == "--") {
			return fmt.Errorf("--%s lacks a value before %q; if that is the value, write --%[1]s=VALUE", flag.Name, next)
		}
	}
	return nil
}

// findFlag returns nil unless argument is --name, --name=VALUE, -n or -nVALUE for one of flags.
func findFlag(flags *pflag.FlagSet, argument string) (_ *pflag.Flag, hasValue bool) {
	if text, isLong := strings.CutPrefix(argument, "--"); isLong {
		name, _, hasValue := strings.Cut(text, "=")
		return flags.Lookup(name), hasValue
	}
	if text, isShort := strings.CutPrefix(argument, "-"); isShort && text != "" {
		return flags.ShorthandLookup(text[:1]), len(text) > 1
	}
	return nil, false
}

func resemblesValue(flag *pflag.Flag, text string) bool {
	if flag.Value.Type() == "bool" {
		return strings.EqualFold(text, "true") || strings.EqualFold(text, "false")
	}
	_, durationErr := time.ParseDuration(text)
	_, secondsErr := time.ParseDuration(text + "s")
	return durationErr == nil || secondsErr == nil
}
