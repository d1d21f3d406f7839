# A far host's large states fell behind at 2% of its rate

Found by a model that tested the core from outside. An origin had 750 tasks with 5,000 bytes of state at a host 140 ms away. When the host was killed, 392 lost over 10 s, and up to 18 s.

An origin copied at most 8 blobs at a time from one site, whatever their size, and each took a round trip: 57 a second. The limit existed for buffers of 1 MiB.

Copies and fetches are now limited by their buffers' bytes, and buffers come in powers of two. A limit by bytes alone would let 256 small blobs from each source queue at the
voters' disks, in front of the urgent copy of a move. So a small blob counts as less than 1 MiB only in proportion to its source's round trip, and not while too few disks keep up.

`BlobStorageTest.lossOfAFarHostWithManySmallBlobsLosesAtMostTenSeconds` shows it. States over 512 KiB are still copied 8 to a round trip.
