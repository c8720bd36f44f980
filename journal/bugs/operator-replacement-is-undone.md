# An operator replacement is undone

A model-run test lost all routers directly after a restore with `--replace-operator`. No archive had copied that command
yet, so the next restore had the former operator. After a wait of 3 s the replacement survived. A command that no
surviving copy has cannot be restored.
