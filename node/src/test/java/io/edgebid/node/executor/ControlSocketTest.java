package io.edgebid.node.executor;

import static io.edgebid.node.executor.ProcessWorker.createAssignment;
import static io.edgebid.node.executor.ProcessWorker.createShellCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.edgebid.core.model.Checkpoints;
import io.edgebid.core.proto.Assignment;
import io.edgebid.core.proto.Checkpoint;
import io.edgebid.core.proto.ExecutionPhase;
import io.edgebid.core.proto.ExecutionStatus;
import io.edgebid.node.executor.ProcessWorker.Task;
import io.edgebid.testing.Prerequisites;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@EnabledOnOs(OS.LINUX)
class ControlSocketTest {
    private static final ByteString BINARY_STATE = ByteString.fromHex("ff000a80");
    private static final String PRELUDE = """
            import json, os, socket, sys, time
            def connect():
                connection = socket.socket(socket.AF_UNIX)
                connection.connect(os.environ['EDGEBID_SOCKET'])
                # In text mode, a write discards the lines that were read ahead.
                return connection.makefile('rwb')
            def send(channel, text):
                channel.write(f'edgebid:{text}\\n'.encode())
                channel.flush()
            """;
    /** Appends a byte to its state at its stop. It has no handler for SIGTERM. */
    private static final String SUBSCRIBER = """
            channel = connect()
            send(channel, 'subscribe')
            path = json.loads(channel.readline())['checkpoint_file']
            send(channel, 'ready')
            assert json.loads(channel.readline()) == {'op': 'stop'}
            print('a log line', flush=True)
            with open(path, 'ab') as state:
                state.write(b'\\xfe')
            send(channel, 'checkpoint_file')
            assert json.loads(channel.readline()) == {'op': 'saved'}
            send(channel, 'stopped')
            time.sleep(600)
            """;

    @TempDir
    Path directory;

    @BeforeAll
    static void checkPrerequisites() {
        Prerequisites.requireUserNamespaces();
        Prerequisites.requireProgram("python3");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "exec python3 task.py",
                "python3 task.py | sh -c 'trap exit TERM; while read -r line; do :; done'",
                "sleep 600 | (python3 task.py; exit)",
                "mkfifo log; trap : TERM; python3 task.py > log & exec < log; cat; wait",
                "python3 task.py > file & exec tail -F file"
            })
    void subscriberKeepsItsBinaryStateWhateverTheShapeOfItsCommand(String script) throws Exception {
        try (ProcessWorker worker = startWorker(SUBSCRIBER, script, Map.of())) {
            ExecutionStatus status = stopTask(worker.startTask(withState(BINARY_STATE)));

            assertThat(status.getCheckpoint().getState()).isEqualTo(BINARY_STATE.concat(ByteString.fromHex("fe")));
            assertThat(status.getCheckpointError()).isEmpty();
        }
    }

    @Test
    void completionOfAPipelineCountsAfterTheStopInstruction() throws Exception {
        String program = """
                channel = connect()
                send(channel, 'subscribe')
                send(channel, 'ready')
                while json.loads(channel.readline())['op'] != 'stop':
                    pass
                send(channel, 'completed')
                """;

        try (ProcessWorker worker = startWorker(program, "python3 task.py | cat", Map.of())) {
            assertThat(stopTask(worker.startTask("model")).getPhase())
                    .isEqualTo(ExecutionPhase.EXECUTION_PHASE_COMPLETED);
        }
    }

    @Test
    void subscriberThatIgnoresTheStopInstructionGetsSigterm() throws Exception {
        String program = """
                import signal
                signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
                channel = connect()
                send(channel, 'subscribe')
                send(channel, 'ready')
                signal.sigwait([signal.SIGTERM])
                send(channel, 'checkpoint final')
                """;

        try (ProcessWorker worker = startWorker(program, "exec python3 task.py", Map.of())) {
            ExecutionStatus status = stopTask(worker.startTask("model"));

            assertThat(status.getCheckpoint().getState().toStringUtf8() + status.getCheckpointError())
                    .isEqualTo("final");
        }
    }

    @Test
    void reportsKeepTheirOrderWithAConnectionForEachAndOutliveTheProcess() throws Exception {
        String program = """
                for index in range(1000):
                    with connect() as channel:
                        send(channel, f'checkpoint {index}')
                os._exit(0)
                """;

        try (ProcessWorker worker = startWorker(program, "exec python3 task.py", Map.of())) {
            assertThat(worker.startTask("model").waitForOutput()).isEqualTo("999");
        }
    }

    @Test
    void oversizedOrMissingStateFileIsAnErrorAndKeepsTheEarlierState() throws Exception {
        String program = """
                channel = connect()
                send(channel, 'checkpoint earlier')
                if json.loads(input())['parameters'] == 'large':
                    send(channel, 'subscribe')
                    os.truncate(json.loads(channel.readline())['checkpoint_file'], 1 << 40)
                send(channel, 'checkpoint_file')
                """;

        try (ProcessWorker worker = startWorker(program, "exec python3 task.py", Map.of())) {
            ExecutionStatus large = worker.startTask("model", "large", 60_000).waitUntilEnded();
            ExecutionStatus missing = worker.startTask("model").waitUntilEnded();

            assertThat(large.getCheckpointError()).isEqualTo(Checkpoints.TOO_LARGE_ERROR);
            assertThat(missing.getCheckpointError()).contains("cannot read its checkpoint_file");
            assertThat(List.of(large, missing))
                    .map(status -> status.getCheckpoint().getState().toStringUtf8())
                    .containsOnly("earlier");
        }
    }

    @Test
    void serverGetsItsInstructionsAndStatesThroughTheSocket() throws Exception {
        String program = """
                channel, paths = connect(), {}
                send(channel, 'subscribe')
                send(channel, 'loaded')
                for line in iter(channel.readline, b''):
                    instruction = json.loads(line)
                    op, id = instruction['op'], instruction['id']
                    if op == 'start':
                        paths[id] = instruction['checkpoint_file']
                        send(channel, 'ready ' + id)
                    elif op == 'stop':
                        with open(paths[id], 'ab') as state:
                            state.write(bytes([len(os.listdir(os.path.dirname(paths[id])))]))
                        send(channel, 'checkpoint_file ' + id)
                    elif op == 'saved':
                        send(channel, 'stopped ' + id)
                """;
        Map<String, ?> server = Map.of("server", Map.of("max_tasks", 2, "weights_mib", 1));

        try (ProcessWorker worker = startWorker(program, "python3 task.py | cat", server)) {
            Task first = worker.startTask(withState(BINARY_STATE));
            Task second = worker.startTask(withState(ByteString.EMPTY));
            second.waitUntilReady();

            // The directory has the socket, and a file for each task that has not stopped.
            assertThat(stopTask(first).getCheckpoint().getState())
                    .isEqualTo(BINARY_STATE.concat(ByteString.fromHex("03")));
            assertThat(stopTask(second).getCheckpoint().getState()).isEqualTo(ByteString.fromHex("02"));
        }
    }

    private static Assignment.Builder withState(ByteString state) {
        return createAssignment("model", "", 3_600_000)
                .setCheckpoint(Checkpoint.newBuilder().setState(state));
    }

    private static ExecutionStatus stopTask(Task task) throws InterruptedException {
        task.waitUntilReady();
        task.stop();
        return task.waitUntilEnded();
    }

    private ProcessWorker startWorker(String program, String script, Map<String, ?> settings) throws IOException {
        Files.writeString(directory.resolve("task.py"), PRELUDE + program);
        Map<String, Object> model = new HashMap<>(settings);
        model.put("command", createShellCommand(script));
        return new ProcessWorker(
                directory, Map.of("models", Map.of("model", model), "working_directory", ".", "stop_timeout_ms", 6000));
    }
}
