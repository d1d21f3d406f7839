package io.edgebid.node.server;

import io.edgebid.core.proto.Frame;
import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;

/**
 * The classes of the protocol's jar, some of which a leader would otherwise load in the middle of a burst. Initializing
 * them lets C2 compile from an AOT cache's profiles. Without a cache it only slows the start, so it is off unless {@code
 * edgebid.initializeClasses} is set (journal/server-jvm.md).
 */
final class ProtocolClasses {
    private static final String CLASS_SUFFIX = ".class";

    private ProtocolClasses() {}

    static void initializeAll() {
        try (JarFile jar = new JarFile(findJar().toFile())) {
            for (JarEntry entry : Collections.list(jar.entries())) {
                if (entry.getName().endsWith(CLASS_SUFFIX)) {
                    Class.forName(entry.getName().replace(CLASS_SUFFIX, "").replace('/', '.'));
                }
            }
        } catch (IOException | URISyntaxException | ClassNotFoundException e) {
            throw new IllegalStateException("cannot load the protocol's classes from their jar", e);
        }
    }

    private static Path findJar() throws URISyntaxException {
        return Path.of(
                Frame.class.getProtectionDomain().getCodeSource().getLocation().toURI());
    }
}
