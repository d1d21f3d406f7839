package io.edgebid.node.blob;

import io.edgebid.node.platform.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Runs jobs beside the event loop, a few at a time and in order. */
final class JobQueue {
    private record Job(long submissionNanos, Runnable start) {}

    private final EventLoop loop;
    private final int maxRunningCount;
    private final Queue<Job> waitingJobs = new ArrayDeque<>();
    /** The submission times of the running jobs, oldest first. */
    private final List<Long> runningSubmissionNanos = new ArrayList<>();

    JobQueue(EventLoop loop, int maxRunningCount) {
        this.loop = loop;
        this.maxRunningCount = maxRunningCount;
    }

    <T> void runJob(Supplier<T> work, Consumer<T> onFinished) {
        Long submissionNanos = loop.nanoTime();
        waitingJobs.add(new Job(
                submissionNanos,
                () -> loop.executeInBackground(work, result -> {
                    runningSubmissionNanos.remove(/* element */ submissionNanos);
                    startJobs();
                    onFinished.accept(result);
                })));
        startJobs();
    }

    /** Returns whether an unfinished job was submitted more than {@code ageNanos} ago. */
    boolean hasJobOlderThan(long ageNanos) {
        return !runningSubmissionNanos.isEmpty() && loop.nanoTime() - runningSubmissionNanos.getFirst() > ageNanos;
    }

    private void startJobs() {
        while (runningSubmissionNanos.size() < maxRunningCount && !waitingJobs.isEmpty()) {
            Job job = waitingJobs.remove();
            runningSubmissionNanos.add(job.submissionNanos());
            job.start().run();
        }
    }
}
