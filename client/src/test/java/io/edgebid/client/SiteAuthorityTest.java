package io.edgebid.client;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SiteAuthorityTest {
    @Test
    void namedPipeIsNotReadAgain(@TempDir Path directory) throws Exception {
        Path pipe = directory.resolve("authority.pem");
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                .isZero();
        SiteAccess access = new SiteAccess(
                WarmUpCredential.SITE,
                List.of(URI.create("https://127.0.0.1:7400")),
                "secret",
                WarmUpCredential.generate().authorityPem(),
                pipe);
        CountDownLatch reloaded = new CountDownLatch(1);

        new SiteAuthority(access, Thread.ofPlatform().daemon()::start).reloadFile(reloaded::countDown);

        assertThat(reloaded.await(10, SECONDS)).isTrue();
    }
}
