# Independent check of the changes for overloaded relays

The check covers the controller, the agent and the lab from 5a7ffdf0 to 2861af12. Its author wrote none of that code.

| Finding | Status |
| --- | --- |
| [paced-switch-ignores-restarted-voter](bugs/paced-switch-ignores-restarted-voter.md) | Fixed |
| [one-lagging-relay-keeps-its-switches](bugs/one-lagging-relay-keeps-its-switches.md) | Fixed |
| [paced-switch-finds-relay-slowly](bugs/paced-switch-finds-relay-slowly.md) | Open |
