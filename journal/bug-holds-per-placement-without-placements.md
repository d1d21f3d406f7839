# The black-box check rejected the report of a run without placements

**Found by** a model that ran both checkers on the same records.

**How it showed.** `promise-check record` reported `report.figure` for `holds_per_placement`: `report.json` had 0, and it expected 1.

**Cause.** With no placement, the report gives 0, as for its other ratios. The check divided the holds by 1 instead.

**Fix.** The check expects 0. Its rules for the holds themselves are unchanged.

**Test.** `ScenarioCommandsTest.blackBoxCheckAcceptsARunWithAHoldAndNoPlacement`.
