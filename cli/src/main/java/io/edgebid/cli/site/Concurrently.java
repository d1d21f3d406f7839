package io.edgebid.cli.site;

import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Runs blocking calls on a virtual thread each. {@link SiteCaller} bounds the requests that they send. */
final class Concurrently {
    private Concurrently() {}

    static <T, R> List<R> mapAll(Collection<T> inputs, Function<T, R> function) {
        List<CompletableFuture<R>> results = inputs.stream()
                .map(input -> CompletableFuture.supplyAsync(() -> function.apply(input), Thread::startVirtualThread))
                .toList();
        return results.stream().map(CompletableFuture::join).toList();
    }
}
