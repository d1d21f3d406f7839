import io.edgebid.api.PlacementAnswer;
import io.edgebid.api.TaskKind;
import io.edgebid.api.TaskSubmission;
import io.edgebid.client.ClientTransport;
import io.edgebid.client.SiteAccess;
import io.edgebid.client.SiteClient;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;

/** The measured JVM of tools/measure/time-cold-client. The clock starts as soon as the clients' constructors have returned. */
public final class ColdBurst {
    private record Request(String site, String task, long atNanos, TaskSubmission submission) {}

    private record Result(PlacementAnswer answer, long waitNanos) {}

    public static void main(String[] arguments) throws IOException {
        Path cluster = Path.of(arguments[0]);
        String token = Files.readString(cluster.resolve("api-token")).strip();
        String authority = Files.readString(cluster.resolve("authority.pem"));
        List<SiteAccess> sites = new ArrayList<>();
        List<Request> requests = new ArrayList<>();
        for (String line : Files.readAllLines(cluster.resolve("burst.tsv"))) {
            String[] fields = line.split("\t");
            if (fields[0].equals("site")) {
                List<URI> urls = Arrays.stream(fields).skip(2).map(URI::create).toList();
                sites.add(new SiteAccess(fields[1], urls, token, authority));
            } else {
                long atNanos = (long) (1e6 * Double.parseDouble(fields[3]));
                requests.add(new Request(fields[1], fields[2], atNanos, parseSubmission(fields)));
            }
        }
        long setupStartNanos = System.nanoTime();
        try (ClientTransport transport = new ClientTransport(1)) {
            Map<String, SiteClient> clients = new HashMap<>();
            sites.forEach(site -> clients.put(site.site(), new SiteClient(transport, site)));
            long startNanos = System.nanoTime();
            List<CompletableFuture<Result>> results = new ArrayList<>();
            for (Request request : requests) {
                long dueNanos = startNanos + request.atNanos();
                while (System.nanoTime() < dueNanos) {
                    LockSupport.parkNanos(dueNanos - System.nanoTime());
                }
                SiteClient client = clients.get(request.site());
                CompletableFuture<PlacementAnswer> call = request.submission() == null
                        ? client.offloadTask(request.task())
                        : client.submitTask(request.submission());
                results.add(call.thenApply(answer -> new Result(answer, System.nanoTime() - dueNanos)));
            }
            printSummary(results.stream().map(CompletableFuture::join).toList(), startNanos - setupStartNanos);
        }
    }

    /** Returns null for an offload. */
    private static TaskSubmission parseSubmission(String[] fields) {
        if (fields[0].equals("offload")) {
            return null;
        }
        double[] numbers = Arrays.stream(fields).skip(6).mapToDouble(Double::parseDouble).toArray();
        TaskKind kind = TaskKind.valueOf(fields[4].toUpperCase(Locale.ROOT));
        return new TaskSubmission(
                fields[2], kind, fields[5], (int) numbers[0], (int) numbers[1], (int) numbers[2], numbers[3], numbers[4],
                null, null, null, null, null, null);
    }

    private static void printSummary(List<Result> results, long setupNanos) {
        long[] waitsMs = results.stream().mapToLong(result -> result.waitNanos() / 1_000_000).sorted().toArray();
        Map<String, Integer> countsByOutcome = new TreeMap<>();
        results.forEach(result -> countsByOutcome.merge(result.answer().outcome().name(), 1, Integer::sum));
        System.out.printf(
                "constructors %d ms; wait p50 %d ms, p99 %d ms, max %d ms; %s%n",
                setupNanos / 1_000_000,
                waitsMs[Math.ceilDiv(waitsMs.length, 2) - 1],
                waitsMs[Math.ceilDiv(waitsMs.length * 99, 100) - 1],
                waitsMs[waitsMs.length - 1],
                countsByOutcome);
    }
}
