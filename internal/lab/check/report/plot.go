package report

import (
	"bytes"
	"fmt"
	"math"
)

// The plot area in pixels, and the decimal exponent of the lowest latency shown.
const (
	plotLeft, plotRight = 70, 700
	plotTop, plotBottom = 40, 280
	minExponent         = -1
)

var plotSeries = []struct {
	name, color string
	getValue    func(Distribution) milliseconds
}{
	{"max", "#d55e00", func(d Distribution) milliseconds { return d.Max }},
	{"p99", "#e69f00", func(d Distribution) milliseconds { return d.P99 }},
	{"p50", "#0072b2", func(d Distribution) milliseconds { return d.P50 }},
}

// renderPlot draws the enforcement latency of each second of the run on a logarithmic axis, as SVG.
func (r *Report) renderPlot() []byte {
	maxExponent := int(math.Ceil(math.Log10(max(float64(r.Latency.Max), 10))))
	secondCount := max(len(r.LatencyBySecond), 1)
	getX := func(second float64) float64 { return plotLeft + (plotRight-plotLeft)*second/float64(secondCount) }
	getY := func(latency float64) float64 {
		return plotBottom - (plotBottom-plotTop)*max(math.Log10(latency)-minExponent, 0)/float64(maxExponent-minExponent)
	}

	var svg bytes.Buffer
	writeLine := func(format string, values ...any) { fmt.Fprintf(&svg, format+"\n", values...) }
	writeLine(`<svg xmlns="http://www.w3.org/2000/svg" width="760" height="320" font-family="sans-serif" font-size="12">`)
	writeLine(`<rect width="760" height="320" fill="white"/>`)
	writeLine(`<text x="%d" y="22" font-size="14">Enforcement latency: %d hosts, %d changes, p50 %.1f ms, p99 %.1f ms, %d violations</text>`,
		plotLeft, r.HostCount, r.ChangeCount, r.Latency.P50, r.Latency.P99, r.ViolationCount)
	for exponent := minExponent; exponent <= maxExponent; exponent++ {
		latency := math.Pow10(exponent)
		writeLine(`<path d="M%d %.1fH%d" stroke="#ddd"/>`, plotLeft, getY(latency), plotRight)
		writeLine(`<text x="%d" y="%.1f" text-anchor="end">%g ms</text>`, plotLeft-6, getY(latency)+4, latency)
	}
	for second := 0; second <= secondCount; second += 5 * (1 + secondCount/61) {
		writeLine(`<text x="%.1f" y="%d" text-anchor="middle">%d s</text>`, getX(float64(second)), plotBottom+20, second)
	}
	for index, series := range plotSeries {
		var points []byte
		for second, distribution := range r.LatencyBySecond {
			if distribution.Count > 0 {
				points = fmt.Appendf(points, "%.1f,%.1f ", getX(float64(second)+0.5), getY(float64(series.getValue(distribution))))
			}
		}
		writeLine(`<polyline points="%s" fill="none" stroke="%s" stroke-width="1.5"/>`, points, series.color)
		writeLine(`<text x="%d" y="%d" fill="%s">%s</text>`, plotRight+12, plotTop+12+18*index, series.color, series.name)
	}
	writeLine(`</svg>`)
	return svg.Bytes()
}
