# The advice after a lost model could not be followed

**Found by** the recovery tester.

**How it showed.** A job whose model blob was lost advised to start from its solution, but `solution` and `--start-job` failed.

**Cause.** Every lost blob had one message, but a solution cannot be read without its model.

**Fix.** For a model, the message advises to submit it again, which stores the same blob.

**Test.** `test_lost_model_advice_cannot_be_followed`. It follows the advice in the message. The tester's version always followed the earlier advice.
