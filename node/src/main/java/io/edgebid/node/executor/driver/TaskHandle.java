package io.edgebid.node.executor.driver;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.concurrent.CompletableFuture;

/** The processes that a {@link TaskDriver} has created. Its owner must call {@link #destroyTask}. */
public interface TaskHandle {
    /** Returns the first process of the task's PID namespace. It runs until the task is killed. */
    ProcessHandle getInit();

    long getCommandPid();

    OutputStream getStandardInput();

    InputStream getStandardOutput();

    InputStream getStandardError();

    /** Lets the command run. The kernel's timer must already cover its lease. */
    void releaseTask();

    /** Sets the size of its private directories, and blocks until that holds. */
    void resizeStorage(long storageMib) throws IOException;

    /** Completes with the command's exit status. Its descendants may still run. */
    CompletableFuture<Integer> waitForTask();

    /** Returns whether all of its processes have been killed, as by the watchdog. */
    boolean isKilled() throws IOException;

    /** Returns only once the kernel has accepted the SIGKILL. It does not block, and needs no descriptor or thread. */
    void killTask();

    /** Kills the task, and blocks until all of its processes are gone. */
    void destroyTask() throws IOException;
}
