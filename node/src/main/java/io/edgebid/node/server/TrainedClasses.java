package io.edgebid.node.server;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The classes that the AOT cache's training run initialized. The JVM compiles a trained method ahead of its first call only
 * once all classes that its code uses are initialized (journal/origin-loop.md).
 */
public final class TrainedClasses {
    private static final Logger LOG = LoggerFactory.getLogger(TrainedClasses.class);

    private TrainedClasses() {}

    /** Returns the file that has one class name on each line, in the order of initialization. */
    public static Path getListFile(Path cacheFile) {
        return cacheFile.resolveSibling(cacheFile.getFileName() + ".classes");
    }

    /** Does nothing unless this JVM has an AOT cache. */
    static void initializeAll() {
        String cacheFile = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .getVMOption("AOTCache")
                .getValue();
        if (cacheFile.isEmpty()) {
            return;
        }
        try {
            Files.readAllLines(getListFile(Path.of(cacheFile))).forEach(TrainedClasses::initializeClass);
        } catch (IOException e) {
            LOG.warn(
                    "the first burst will be slower, since the AOT cache's list of classes is unreadable: {}",
                    e.toString());
        }
    }

    private static void initializeClass(String name) {
        try {
            Class.forName(name);
        } catch (ClassNotFoundException | LinkageError e) {
            // A class that was generated at run time, or a library's probe for an optional feature.
            LOG.debug("cannot initialize the trained class {}", name, e);
        }
    }
}
