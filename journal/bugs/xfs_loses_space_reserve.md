# A replica on XFS loses its space reserve

**Found by** the operator tester. After one start on a full disk the reserve had 0 bytes. Another program took the space, and no replica started again.

**Cause.** A write releases the reserve, and then asks for all free blocks. XFS needs some of them for that operation, and otherwise allocates nothing.

**Fix.** The refill asks again for less, with a step that doubles from 32 KiB.

**Test.** `test_full_file_systems.py`, on XFS. **Cost.** None known.
