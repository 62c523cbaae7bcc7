# Updating the console in place

## Problem

Every 2 s the console replaced its page. That dropped the keyboard focus, swallowed a click between press and release, and garbled text from an input method.
Code that restored the focus and scroll positions covered only some cases.

## Options

The console holds administrators' tokens, forbids parsing strings as markup, and must work after a plain `go build` of a clone. Fetched code is not committed.

| Option | Result |
| --- | --- |
| A Go module that embeds Idiomorph, morphdom or Preact | No library's makers publish one that I could find. A search of public code found only copies inside unrelated web frameworks. The one that I tried was not available to the build. |
| The makers' npm package, fetched by `make` | `go build` alone would give a console without it, or need a second mechanism. Node.js would become a requirement of every build. |
| A patcher of our own | 70 lines, because the pages are elements already and have three kinds of handlers. |

I chose the last. `patchChildren(parent, content)` is its whole interface, so a library that morphs elements can replace it.

## What else changed

- A page returns a function that renders its last answers. A filter or a late answer redraws without a request, and no handler refers to an element.
- Rows and sections have keys. Without them, an inserted row changed the target of the link under the pointer.
- Pausing the refresh while text is selected is gone, because unchanged text nodes keep their selection.
- A `div` in each cell limited the width of long names, but broke copying rows as text. An inline block does not.
