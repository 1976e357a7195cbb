"""Builds the services of one exchange node, and lists their background loops.

Each module has one layer, which may use only the services of the layers before it: `core`,
`market`, `tasks`, `quotes`, `sellers` and `settlement`. `node` adds the API's view of them, and
`lifecycle` starts and stops them.
"""
