package io.edgebid.lab.bench;

import io.edgebid.core.proto.Frame;
import io.edgebid.node.server.NodeMain;
import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;

/**
 * Starts a node of the AOT training run, having loaded all of the protocol's classes. The cache then also has those that
 * the run does not reach, each of which a leader would otherwise read from its jar in the middle of a burst.
 */
final class TrainingMain {

    private static final String CLASS_SUFFIX = ".class";

    private TrainingMain() {}

    public static void main(String[] arguments) throws IOException, URISyntaxException, ReflectiveOperationException {
        Path jarPath = Path.of(
                Frame.class.getProtectionDomain().getCodeSource().getLocation().toURI());
        try (JarFile jar = new JarFile(jarPath.toFile())) {
            for (JarEntry entry : Collections.list(jar.entries())) {
                if (entry.getName().endsWith(CLASS_SUFFIX)) {
                    String name = entry.getName().replace(CLASS_SUFFIX, "").replace('/', '.');
                    Class.forName(name, /* initialize= */ false, Frame.class.getClassLoader());
                }
            }
        }
        NodeMain.main(arguments);
    }
}
