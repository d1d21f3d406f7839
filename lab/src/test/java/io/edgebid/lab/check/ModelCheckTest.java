package io.edgebid.lab.check;

import static io.edgebid.lab.record.RecordBuilder.createPlaced;
import static io.edgebid.lab.record.RecordBuilder.createSubmit;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The rules for models and readiness. A machine has 200 MiB, and a task of model "detector" takes 100. */
class ModelCheckTest extends CheckerFixture {
    @ParameterizedTest
    @CsvSource({
        "0, 2000, 30000,",
        "0, 2001, 30000, READY_WITHOUT_MODEL",
        "0, 1000, 1500, READY_WITHOUT_MODEL",
        "1, 1000, 30000, READY_WITHOUT_MODEL"
    })
    void requiresTheModelOnTheMachineOfAReadyTask(int machine, long loadedMs, long unloadedMs, Rule expectedRule) {
        record.addPreload("a", 0, END_MS, null)
                .addReady(2000)
                .addModel("detector", 100, ORIGIN, machine, 0, loadedMs, unloadedMs);
        assertBrokenRule(expectedRule);
    }

    @Test
    void forgetsTheModelsOfAKilledProcess() {
        record.addEmptyLog()
                .addModel("detector", 100, ORIGIN, 0, 0, 500, END_MS)
                .addModel("other", 100, ORIGIN, 0, 0, 500, END_MS)
                .addSubmit(1000, "a", createPlaced(1000, ORIGIN, true))
                .addRun("a", ORIGIN, 0, 1000, END_MS, null)
                .addModel("detector", 100, ORIGIN, 0, 1000, 3000, END_MS)
                .addReady(2000);
        assertBrokenRules(Rule.READY_WITHOUT_MODEL);
    }

    @Test
    void allowsAReadyTaskWhoseCommandLoadsItsOwnModel() {
        record.addPreload("a", 0, END_MS, null).addReady(2000).addModel("other", 100, ORIGIN, 0, 0, 500, END_MS);
        assertNoViolation();
    }

    @ParameterizedTest
    @CsvSource({"600000,", "600001, NEVER_READY"})
    void detectsATaskThatOutlastsTheWaitForReadiness(long endMs, Rule expectedRule) {
        record.setEndMs(endMs)
                .addRequest(createSubmit(null, "a", null), createPlaced(0, ORIGIN, true))
                .addCommitment("a", ORIGIN, 0, 0, END_MS)
                .addExecution("a", ORIGIN, 0, 0, endMs, null, 1);
        assertBrokenRule(expectedRule);
    }

    @ParameterizedTest
    @CsvSource({"100, 30000,", "101, 30000, MEMORY_EXCEEDED", "101, 4000,"})
    void requiresAnUnloadBeforeTheNextLoad(long memoryMib, long unloadedMs, Rule expectedRule) {
        record.addEmptyLog()
                .addModel("first", 100, HOST, 0, 0, 1000, unloadedMs)
                .addModel("second", memoryMib, HOST, 0, 5000, 6000, END_MS);
        assertBrokenRule(expectedRule);
    }

    @ParameterizedTest
    @CsvSource({"100,", "101, MEMORY_EXCEEDED"})
    void countsATaskOnceWithItsModel(long cachedMemoryMib, Rule expectedRule) {
        record.addPreload("a", 0, END_MS, null)
                .addModel("detector", 20, ORIGIN, 0, 0, 1000, END_MS)
                .addModel("cached", cachedMemoryMib, ORIGIN, 0, 500, 1000, END_MS)
                .addReady(2000);
        assertBrokenRule(expectedRule);
    }

    @ParameterizedTest
    @CsvSource({"0,", "1, MEMORY_EXCEEDED"})
    void countsAModelAsNoLargerThanATaskThatLoadsIt(int taskMachine, Rule expectedRule) {
        record.addPreload("a", taskMachine, END_MS, null)
                .addModel("detector", 150, ORIGIN, 0, 0, 1000, END_MS)
                .addModel("cached", 100, ORIGIN, 0, 500, 1000, END_MS);
        assertBrokenRule(expectedRule);
    }
}
