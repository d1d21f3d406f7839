package io.edgebid.lab.protocol;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.Tag;

/** Runs an {@link AbstractCheckpointTest} in a city that is being upgraded from release 0.5.0, where large states are blobs. */
@Target({ElementType.TYPE, ElementType.METHOD})
@Retention(RetentionPolicy.RUNTIME)
@Tag(BlobRoute.TAG)
@interface BlobRoute {
    String TAG = "blob-route";
}
