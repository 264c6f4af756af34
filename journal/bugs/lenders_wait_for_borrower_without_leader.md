# Connected lenders stayed idle while their borrower was cut off from the leader

**Found by** the stress tester. With the packets of the borrower dropped, two connected workers used no core, and the time limit ran.

**Cause.** The borrower's heartbeat said only that its process was alive. Lenders also waited without a timeout for a borrower that never loaded the model.

**Fix.** The heartbeat says whether the borrower has the leader and the model. A lender that has both moves to the next socket after 20 heartbeats without them.

**Rejected.** A borrower that gives up its threads when it suspends: every long loss of the quorum would then discard the root of each machine.

**Test.** The test of this name, and `borrower_without_the_model_is_replaced`. **Cost.** None measured.
