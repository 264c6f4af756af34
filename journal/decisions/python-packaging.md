# The wheel and the plugins

| Problem | Options | Choice |
|---|---|---|
| A wheel with the binary | maturin with `bin` bindings; a hatchling hook that adds a built binary | The hook. maturin needs a second `pyproject.toml`, since the package alone must install without Rust, and runs its own cargo build. The test packs the binary that the other tests use. The tag is `linux_*`, not manylinux. |
| SOS in PuLP, whose MPS writer drops them | Patch the text of two versions' writers; write MPS ourselves | Our own writer. Both of PuLP's also round to 13 digits and drop the objective constant. |
| `gapAbs` | A ledger option; conversion to a relative gap; cancellation by the client | Cancellation. The objective and the bound are monotonic, so a gap that was seen still holds. A ledger option would also prune, but changes the stored job. A conversion needs the unknown objective. |
| Equal LP labels in Pyomo | Numeric labels; a counter; a hash of the name for colliding labels | The hash. Starts are matched by name, so with a counter two trains would swap values when their order changes. |
