# `Priority: 2` and `max:` started another objective

**Found by** the files tester.

**How it showed.** A typed file lost its priorities, or the sense of an objective, without a message.

**Cause.** Each label in the list of objectives began a new one.

**Fix.** A label without attributes is refused if it is a sense, if it is an attribute and it or the previous objective has no terms, or if it follows an empty
objective in a typed file, which covers misspellings. A repeated attribute is refused.

**Rejected or wrong.** Refusing every objective named `weight` would refuse ordinary models.

**Cost.** Such a name needs an attribute after it.

**Test.** `test_keyword_with_colon_becomes_objective`.
