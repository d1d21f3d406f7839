# `status --guests` failed on long ids

Found by a model that tested the clients from outside.

## Symptom

With 2,100 guests whose ids were near the limit, it exited with 2 and listed none.

## Cause

The client checked the page cursor `ORIGIN/ID` against the limit of an id.

## Fix

It only encodes the cursor.

## Test

`SiteClientTest.followsAGuestCursorThatIsLongerThanAnId`.

## Cost

None.
