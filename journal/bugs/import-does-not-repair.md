# A repeated `import` did not repair a lost film

**Found by** an independent model-run test.

**Symptom.** It exited with 0, and the title stayed `lost`.

**Cause.** The progress file was trusted without asking the routers.

**Fix.** Each row asks for its title's state, and an unreadable title gets an upload that can only repair. The row fails if the film stays unreadable.

**Cost.** Two requests to the routers and one to the storefront for each unchanged row; not measured.

**Test.** `repeated_import_repairs_a_lost_film_and_adds_no_revision`.
