package io.edgebid.core.model;

import io.edgebid.core.proto.ModelVersion;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** The rules for models from the API on which leaders and workers agree. */
public final class ModelVersions {
    /** With the next limit, a site's catalog fits one command to a worker, beside its starts. */
    public static final int MAX_DEFINITION_BYTES = 16 << 10;

    /** Of all versions of one site together. */
    public static final int MAX_CATALOG_BYTES = 512 << 10;

    /** A worker reports each, beside at most as many of its own configuration. */
    public static final int MAX_VERSION_COUNT = 256;

    private ModelVersions() {}

    public static String getName(String id) {
        return id.substring(0, Math.max(0, id.lastIndexOf('@')));
    }

    /** Returns the id of the name's current version, or else {@code model}. */
    public static String resolveModel(Collection<ModelVersion> versions, String model) {
        return versions.isEmpty()
                ? model
                : versions.stream()
                        .filter(version -> version.getId().startsWith(model)
                                && getName(version.getId()).equals(model))
                        .max(Comparator.comparing(ModelVersion::getFetched)
                                .thenComparingLong(ModelVersion::getSequenceNumber))
                        .map(ModelVersion::getId)
                        .orElse(model);
    }

    /** Only the ids count, since each is a digest of its definition. */
    public static long computeDigest(Collection<ModelVersion> versions) {
        return versions.stream()
                .mapToLong(version -> Integer.toUnsignedLong(Models.hashName(version.getId())))
                .sum();
    }

    /** Returns the first of {@code sources} that is neither one of the {@code trusted} ones, nor below the path of one. */
    public static Optional<String> findUntrusted(List<String> sources, List<String> trusted) {
        return sources.stream()
                .filter(source -> trusted.stream()
                        .noneMatch(prefix -> (source + "/").startsWith(prefix.endsWith("/") ? prefix : prefix + "/")))
                .findFirst();
    }
}
