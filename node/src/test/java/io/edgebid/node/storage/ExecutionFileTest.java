package io.edgebid.node.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.edgebid.core.model.Checkpoints;
import io.edgebid.core.proto.Checkpoint;
import io.edgebid.core.proto.ExecutionStatus;
import io.edgebid.node.transport.NettyEventLoop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExecutionFileTest {
    private static final List<ExecutionStatus> STATUSES =
            List.of(createStatus(1, Checkpoints.MAX_STATE_BYTES), createStatus(2, 10));

    @AutoClose
    private final NettyEventLoop loop = new NettyEventLoop(Throwable::printStackTrace);

    @TempDir
    Path directory;

    private ExecutionFile file;

    @BeforeEach
    void saveTwoStatuses() throws IOException {
        file = new ExecutionFile(loop, new FileDisk(directory));
        saveStatuses(STATUSES);
    }

    @Test
    void eachWriteReplacesThePreviousOneAndAnUnfinishedOne() throws IOException {
        assertThat(file.readExecutions()).isEqualTo(STATUSES);
        Files.write(directory.resolve(ExecutionFile.FILE_NAME + ".tmp"), new byte[1000]);

        saveStatuses(STATUSES.subList(1, 2));
        assertThat(file.readExecutions()).containsExactly(STATUSES.getLast());

        saveStatuses(List.of());
        assertThat(directory).isEmptyDirectory();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3, 5000})
    void truncatedFileGivesNoState(int size) throws IOException {
        Path path = directory.resolve(ExecutionFile.FILE_NAME);
        Files.write(path, Arrays.copyOf(Files.readAllBytes(path), size));

        assertThat(file.readExecutions()).isEmpty();
    }

    private void saveStatuses(List<ExecutionStatus> statuses) {
        CompletableFuture<Boolean> saved = new CompletableFuture<>();
        loop.execute(() -> file.saveExecutions(statuses, () -> saved.complete(true)));
        saved.join();
    }

    private static ExecutionStatus createStatus(long executionId, int stateSize) {
        return ExecutionStatus.newBuilder()
                .setExecutionId(executionId)
                .setCheckpoint(Checkpoint.newBuilder().setState(ByteString.copyFrom(new byte[stateSize])))
                .build();
    }
}
