import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.edgebid.api.ClientConfig;
import io.edgebid.api.EventFilter;
import io.edgebid.api.EventType;
import io.edgebid.api.PlacementAnswer;
import io.edgebid.api.TaskEvent;
import io.edgebid.api.json.Json;
import io.edgebid.cli.site.SiteOptions;
import io.edgebid.client.ClientTransport;
import io.edgebid.client.SiteClient;
import io.edgebid.gateway.adapter.AdapterCertificate;
import io.edgebid.gateway.protocol.AdapterEndpoint;
import io.edgebid.gateway.protocol.Http2Pipelines;
import io.edgebid.gateway.protocol.Sockets;
import io.edgebid.node.config.SecretFiles;
import io.edgebid.node.tls.CertificateAuthority;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.LineBasedFrameDecoder;
import io.netty.handler.codec.http.*;
import io.netty.handler.codec.http2.Http2StreamFrameToHttpObjectCodec;
import java.util.concurrent.*;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/*
 * Usage: tools/measure/gateway-load, which documents the arguments. With "server PORT", this is a city's model server.
 *
 * This process is the clients and, except in a city, the site and its adapters. A token holds its time on the host's clock.
 */
static final int TOKEN_INTERVAL_MS = Integer.getInteger("tokenIntervalMs", 33);
static final int ADAPTER_COUNT = 20;
static final int WARM_UP_S = 10;
static final int START_TIMEOUT_S = 90;
static final int PHASE_S = 10;
static final int CUTOVER_MS = 50;
static final int MOVED_PERCENT = 30;
static final int SHED_COUNT = 100;
static final int TASKS_PER_SERVER = 500;
static final int IDLE_COLUMN = 4;
static final int STEAL_COLUMN = 8;
static final String CHUNK_START = "data: {\"id\":\"chatcmpl-00000000000000000000000000000000\",\"object\":\"chat.completion.chunk\","
        + "\"created\":1800000000,\"model\":\"m\",\"choices\":[{\"index\":0,\"delta\":{\"content\":\"";

final EventLoopGroup serverLoops = Sockets.createLoops(Runtime.getRuntime().availableProcessors() / 2);
final EventLoopGroup clientLoops = Sockets.createLoops(Runtime.getRuntime().availableProcessors() / 2);
final Map<EventLoop, List<Set<Generator>>> wheelsByLoop = new HashMap<>();
final Map<String, Generator> generatorsByPath = new ConcurrentHashMap<>();
final Map<String, String> pathsByTask = new ConcurrentHashMap<>();
final List<AdapterEndpoint> adapters = new ArrayList<>();
final BlockingQueue<Object> events = new LinkedBlockingQueue<>();
final AtomicInteger lastToken = new AtomicInteger();
final AtomicInteger streamingCount = new AtomicInteger();
final AtomicInteger failureCount = new AtomicInteger();
final AtomicInteger continuedCount = new AtomicInteger();
final Map<Integer, AtomicLong> lastNanosByClient = new ConcurrentHashMap<>();
final Map<Integer, String> portsByClient = new ConcurrentHashMap<>();
final Map<String, Integer> answerCounts = new ConcurrentSkipListMap<>();
final List<String> eventLines = new ArrayList<>();
final Map<String, Map<EventType, Long>> eventMsByTask = new HashMap<>();
final Recorder delaysUs = new Recorder(3);
final Recorder pausesMs = new Recorder(3);

void main(String[] arguments) throws Exception {
    String mode = arguments[0];
    serverLoops.forEach(loop -> startWheel((EventLoop) loop));
    if (mode.equals("server")) {
        startPlainServer(Integer.parseInt(arguments[1]));
        Thread.currentThread().join();
    }
    int streamCount = Integer.parseInt(arguments[1]);
    Path directory = Files.createDirectory(Path.of(arguments[3]).toAbsolutePath());
    int port = findFreePort();
    List<String> command = switch (mode) {
        case "gateway" -> prepareGateway(directory, port);
        case "city" -> startCity(directory, port, streamCount);
        case "nginx" -> prepareNginx(directory, port, arguments[2]);
        case "direct" -> List.of("sleep", "infinity");
        default -> throw new IllegalArgumentException("the mode must be gateway, city, nginx or direct, got " + mode);
    };
    Process proxy = new ProcessBuilder(Stream.concat(Stream.of("taskset", "-c", arguments[2]), command.stream()).toList())
            .redirectErrorStream(true).redirectOutput(directory.resolve("proxy.log").toFile()).start();
    boolean passed;
    try {
        int target = mode.equals("direct") ? startPlainServer(0) : port;
        waitForListener(target, proxy);
        for (int index = 0; index < streamCount; index++) {
            startClient(target, index);
            Thread.sleep(Duration.ofNanos(mode.equals("city") ? 2_000_000 : 400_000));
        }
        waitUntil(() -> streamingCount.get() == streamCount, START_TIMEOUT_S);
        Thread.sleep(Duration.ofSeconds(WARM_UP_S));
        measurePhase(mode + " steady", proxy, PHASE_S);
        int movedCount = streamCount * MOVED_PERCENT / 100;
        boolean moves = mode.equals("gateway") || mode.equals("city");
        if (moves) {
            scheduleMoves(movedCount, mode.equals("city") ? directory.resolve("city") : null);
            measurePhase(mode + " moves", proxy, PHASE_S + 2);
        }
        if (mode.equals("city")) {
            // A task is prepared before its cutover, and a lease that the sheds kept from being renewed ends later.
            measurePhase(mode + " afterwards", proxy, PHASE_S);
            System.out.println("answers to the sheds: " + answerCounts);
            printMovePhases(directory);
        }
        long stalledCount = traceSilentStreams();
        passed = failureCount.get() == 0 && streamingCount.get() == streamCount && stalledCount == 0
                && continuedCount.get() >= (moves ? movedCount : 0);
        System.out.printf("%s: %d continued, %d without a token for 1 s%n", passed ? "passed" : "FAILED", continuedCount.get(), stalledCount);
    } finally {
        proxy.descendants().forEach(ProcessHandle::destroyForcibly);
        proxy.destroyForcibly();
    }
    System.exit(passed ? 0 : 1);
}

/** Returns how many streams have had no token for 1 s. Prints their servers, and whether they continue. */
long traceSilentStreams() throws InterruptedException {
    long startNanos = System.nanoTime();
    List<Integer> silent = lastNanosByClient.keySet().stream().filter(index -> startNanos - lastNanosByClient.get(index).get() > 1e9).toList();
    if (!silent.isEmpty()) {
        System.out.println("silent streams by their server's port: " + silent.stream().collect(
                Collectors.groupingBy(index -> portsByClient.getOrDefault(index, "none"), Collectors.summarizingLong(index -> (startNanos - lastNanosByClient.get(index).get()) / 1_000_000))));
        BooleanSupplier continued = () -> silent.stream().allMatch(index -> lastNanosByClient.get(index).get() > startNanos);
        waitUntil(continued, 3 * PHASE_S);
        System.out.printf("%s after a further %.1f s%n", continued.getAsBoolean() ? "all have continued" : "some are silent", (System.nanoTime() - startNanos) / 1e9);
    }
    return silent.size();
}

void waitUntil(BooleanSupplier condition, int timeoutS) throws InterruptedException {
    long startNanos = System.nanoTime();
    while (!condition.getAsBoolean() && System.nanoTime() - startNanos < timeoutS * 1e9) {
        Thread.sleep(100);
    }
}

void waitForListener(int port, Process proxy) throws Exception {
    while (proxy.isAlive()) {
        try (Socket _ = new Socket(InetAddress.getLoopbackAddress(), port)) {
            return;
        } catch (ConnectException _) {
            Thread.sleep(100);
        }
    }
    throw new IOException("the proxy has exited; see proxy.log");
}

/** Spreads the moves over one phase. Without {@code cityDirectory}, this process plays them. */
void scheduleMoves(int movedCount, Path cityDirectory) throws IOException {
    int stepCount = cityDirectory == null ? movedCount : SHED_COUNT;
    List<String> tasks = List.copyOf(pathsByTask.keySet());
    IntConsumer step = index -> moveTask(tasks.get(index));
    if (cityDirectory != null) {
        ClientConfig city = ClientConfig.read(cityDirectory);
        SiteClient origin = new SiteClient(ClientTransport.createWithoutWarmUp(1), SiteOptions.readSite(city, city.getSite("a")));
        origin.followEvents(null, EventFilter.ALL, this::recordEvent);
        step = _ -> origin.shedTasks(Math.ceilDiv(movedCount, SHED_COUNT)).whenComplete((shed, failure) -> {
            if (shed == null) {
                answerCounts.merge("failed shed", 1, Integer::sum);
            } else {
                shed.results().forEach(answer -> answerCounts.merge(
                        Objects.requireNonNullElse(answer.reason(), answer.outcome().toString()), 1, Integer::sum));
            }
        });
    }
    for (int index = 0; index < stepCount; index++) {
        int stepIndex = index;
        IntConsumer action = step;
        clientLoops.schedule(() -> action.accept(stepIndex), 1000L * PHASE_S * index / stepCount, TimeUnit.MILLISECONDS);
    }
}

synchronized void recordEvent(TaskEvent event) {
    long nowMs = System.currentTimeMillis();
    eventLines.add(nowMs + " " + Json.toText(event));
    if (event.task() != null) {
        eventMsByTask.computeIfAbsent(event.task(), _ -> new EnumMap<>(EventType.class)).putIfAbsent(event.type(), nowMs);
    }
}

/** The times are those at which the origin's events arrived here. */
synchronized void printMovePhases(Path directory) throws IOException {
    Files.write(directory.resolve("events.txt"), eventLines);
    Map<String, Histogram> durationsByPhase = new TreeMap<>();
    Map<String, Integer> countsByType = new TreeMap<>();
    for (Map<EventType, Long> eventMs : eventMsByTask.values()) {
        EventType previous = null;
        for (EventType type : List.of(EventType.PLACED, EventType.CUTOVER, EventType.HANDED_OVER, EventType.STARTED, EventType.READY)) {
            if (eventMs.containsKey(type)) {
                if (previous != null) {
                    durationsByPhase.computeIfAbsent(previous + " to " + type, _ -> new Histogram(3)).recordValue(Math.max(0, eventMs.get(type) - eventMs.get(previous)));
                }
                previous = type;
            }
        }
        eventMs.keySet().forEach(type -> countsByType.merge(type.name(), 1, Integer::sum));
    }
    System.out.println("tasks by event: " + countsByType);
    durationsByPhase.forEach((phase, durations) -> System.out.printf("%s: %d, p50 %d p99 %d max %d ms%n",
            phase, durations.getTotalCount(), durations.getValueAtPercentile(50), durations.getValueAtPercentile(99), durations.getMaxValue()));
}

void measurePhase(String name, Process proxy, int durationS) throws Exception {
    delaysUs.reset();
    pausesMs.reset();
    double startCpuS = readCpuSeconds(proxy);
    double startStealS = readHostSeconds(STEAL_COLUMN);
    double startIdleS = readHostSeconds(IDLE_COLUMN);
    long startNanos = System.nanoTime();
    Thread.sleep(Duration.ofSeconds(durationS));
    double elapsedS = (System.nanoTime() - startNanos) / 1e9;
    Histogram delays = delaysUs.getIntervalHistogram();
    Histogram pauses = pausesMs.getIntervalHistogram();
    System.out.printf("%s: %d streams, %d failed, %.0f tokens/s, delay p50 %.2f p90 %.2f p99 %.2f max %.0f ms, proxy %.2f cores, steal %.2f, idle %.2f",
            name, streamingCount.get(), failureCount.get(), delays.getTotalCount() / elapsedS, delays.getValueAtPercentile(50) / 1e3,
            delays.getValueAtPercentile(90) / 1e3, delays.getValueAtPercentile(99) / 1e3, delays.getMaxValue() / 1e3,
            (readCpuSeconds(proxy) - startCpuS) / elapsedS, (readHostSeconds(STEAL_COLUMN) - startStealS) / elapsedS,
            (readHostSeconds(IDLE_COLUMN) - startIdleS) / elapsedS);
    System.out.println(pauses.getTotalCount() == 0 ? "" : ", %d pauses: p50 %d p99 %d max %d ms".formatted(
            pauses.getTotalCount(), pauses.getValueAtPercentile(50), pauses.getValueAtPercentile(99), pauses.getMaxValue()));
}

/** Returns a sum over all of this host's processors, from /proc/stat. */
double readHostSeconds(int column) throws IOException {
    return Long.parseLong(Files.readAllLines(Path.of("/proc/stat")).getFirst().split(" +")[column]) / 100.0;
}

double readCpuSeconds(Process proxy) {
    return Stream.concat(Stream.of(proxy.toHandle()), proxy.descendants())
            .mapToLong(process -> process.info().totalCpuDuration().orElseThrow().toMillis()).sum() / 1e3;
}

/** Each millisecond, the streams of one slot get a token. */
void startWheel(EventLoop loop) {
    List<Set<Generator>> wheel = Stream.<Set<Generator>>generate(LinkedHashSet::new).limit(TOKEN_INTERVAL_MS).toList();
    wheelsByLoop.put(loop, wheel);
    long startNanos = System.nanoTime();
    long[] tick = {0};
    Runnable[] step = new Runnable[1];
    step[0] = () -> {
        // A write that fails closes its channel, which removes it from the slot.
        List.copyOf(wheel.get((int) (tick[0]++ % TOKEN_INTERVAL_MS))).forEach(Generator::sendToken);
        loop.schedule(step[0], startNanos + tick[0] * 1_000_000 - System.nanoTime(), TimeUnit.NANOSECONDS);
    };
    loop.execute(step[0]);
}

/** Each token is " INDEX:NANOS:PORT". PORT is the server's in the first token of each request, and else 0. */
final class Generator extends SimpleChannelInboundHandler<FullHttpRequest> {
    final boolean adapter;
    Channel channel;
    Set<Generator> slot;
    int tokenCount;
    int firstTokenPort;

    Generator(boolean adapter) {
        this.adapter = adapter;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
        channel = context.channel();
        if (request.method().equals(HttpMethod.GET)) {
            sendWholeResponse("{\"data\":[{\"id\":\"m\"}]}");
            return;
        }
        JsonNode body = Json.parse(request.content().toString(UTF_8).lines().findFirst().orElseThrow().getBytes(UTF_8), JsonNode.class, "request");
        String prefix = body.at(adapter ? "/prefix/content" : "/messages/1/content").asText();
        if (body.has("max_tokens")) {
            // An adapter's probe or prefill. A closed turn has more tokens than a continued one.
            int promptCount = prefix.isEmpty() ? 1 : body.has("continue_final_message") ? 2 : 9;
            sendWholeResponse("data: {\"choices\":[{\"finish_reason\":\"length\"}],\"usage\":{\"prompt_tokens\":" + promptCount + "}}\n\n");
            return;
        }
        tokenCount = (int) prefix.chars().filter(letter -> letter == ' ').count();
        firstTokenPort = ((InetSocketAddress) channel.localAddress()).getPort();
        generatorsByPath.put(request.uri(), this);
        HttpResponse response = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK);
        HttpUtil.setTransferEncodingChunked(response, !adapter);
        channel.writeAndFlush(response);
        slot = wheelsByLoop.get(channel.eventLoop()).get(ThreadLocalRandom.current().nextInt(TOKEN_INTERVAL_MS));
        slot.add(this);
        channel.closeFuture().addListener(_ -> slot.remove(this));
    }

    void sendWholeResponse(String body) {
        FullHttpResponse response = new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK, ByteBufUtil.writeAscii(channel.alloc(), body));
        HttpUtil.setContentLength(response, body.length());
        channel.writeAndFlush(response);
    }

    void sendToken() {
        String text = " " + tokenCount++ + ":" + System.nanoTime() + ":" + firstTokenPort;
        firstTokenPort = 0;
        String line = adapter
                ? tokenCount + " " + text + "\n"
                : CHUNK_START + text + "\"},\"logprobs\":null,\"finish_reason\":null}]}\n\n";
        channel.writeAndFlush(new DefaultHttpContent(ByteBufUtil.writeAscii(channel.alloc(), line)));
    }

    void interruptReply() {
        slot.remove(this);
        channel.writeAndFlush(new DefaultLastHttpContent(ByteBufUtil.writeAscii(channel.alloc(), "{\"interrupted\":true}\n")));
    }
}

void moveTask(String task) {
    Generator source = generatorsByPath.remove(pathsByTask.get(task));
    source.channel.eventLoop().execute(source::interruptReply);
    clientLoops.schedule(() -> startTask(task), CUTOVER_MS, TimeUnit.MILLISECONDS);
}

void startTask(String task) {
    int token = lastToken.incrementAndGet();
    AdapterEndpoint host = adapters.get(token % ADAPTER_COUNT);
    pathsByTask.put(task, "/" + token);
    events.add(Map.of("type", "ready", "cursor", "1", "time", "", "task", task, "site", "a", "fencing_token", token,
            "endpoint", new AdapterEndpoint(host.host(), host.port(), "/" + token, host.fingerprint()).formatEndpoint()));
}

void startClient(int port, int index) {
    AtomicLong lastNanos = lastNanosByClient.computeIfAbsent(index, _ -> new AtomicLong());
    String body = "{\"model\":\"m\",\"stream\":true,\"messages\":[{\"role\":\"user\",\"content\":\"" + index + "\"}]}";
    String request = "POST /v1/chat/completions HTTP/1.1\r\nHost: a\r\nContent-Length: " + body.length() + "\r\n\r\n" + body;
    Sockets.openConnection(clientLoops.next(), "127.0.0.1", port, channel -> channel.pipeline().addLast(
            new LineBasedFrameDecoder(1 << 20), new SimpleChannelInboundHandler<ByteBuf>() {
                int expectedIndex;

                @Override
                public void channelActive(ChannelHandlerContext context) {
                    context.writeAndFlush(ByteBufUtil.writeAscii(context.alloc(), request));
                }

                @Override
                protected void channelRead0(ChannelHandlerContext context, ByteBuf buffer) {
                    String line = buffer.readableBytes() < CHUNK_START.length() ? "" : buffer.toString(UTF_8);
                    int start = line.indexOf("\"content\":\" ") + "\"content\":\" ".length();
                    if (start < CHUNK_START.length()) {
                        return;
                    }
                    long nowNanos = System.nanoTime();
                    for (String token : line.substring(start, line.indexOf('"', start)).split(" ")) {
                        String[] fields = token.split(":");
                        streamingCount.addAndGet(expectedIndex == 0 ? 1 : 0);
                        failureCount.addAndGet(Integer.parseInt(fields[0]) == expectedIndex++ ? 0 : 1);
                        delaysUs.recordValue((nowNanos - Long.parseLong(fields[1])) / 1000);
                        if (!fields[2].equals("0") && portsByClient.put(index, fields[2]) != null) {
                            continuedCount.incrementAndGet();
                            pausesMs.recordValue((nowNanos - lastNanos.get()) / 1_000_000);
                        }
                        lastNanos.lazySet(nowNanos);
                    }
                }

                @Override
                public void channelInactive(ChannelHandlerContext context) {
                    failureCount.incrementAndGet();
                }
            }));
}

int startPlainServer(int port) throws Exception {
    return bindServer(serverLoops, port, channel -> channel.pipeline()
            .addLast(new HttpServerCodec(), new HttpObjectAggregator(1 << 20), new Generator(false)));
}

int bindServer(EventLoopGroup loops, int port, Consumer<Channel> initializer) throws Exception {
    Channel listener = Sockets.bindListener(loops, new InetSocketAddress("127.0.0.1", port), initializer).sync().channel();
    return ((InetSocketAddress) listener.localAddress()).getPort();
}

List<String> prepareNginx(Path directory, int port, String cores) throws Exception {
    String workerCount = new ProcessBuilder("taskset", "-c", cores, "nproc").start().inputReader().readLine();
    Files.writeString(directory.resolve("nginx.conf"), """
            daemon off; user root; pid nginx.pid; error_log stderr; worker_processes %s;
            events { worker_connections 16384; }
            http { access_log off; client_body_temp_path body; proxy_temp_path proxy; fastcgi_temp_path fastcgi; uwsgi_temp_path uwsgi; scgi_temp_path scgi;
              server { listen 127.0.0.1:%d reuseport backlog=4096;
              location / { proxy_pass http://127.0.0.1:%d; proxy_http_version 1.1; proxy_buffering off; } } }
            """.formatted(workerCount, port, startPlainServer(0)));
    return List.of("nginx", "-p", directory.toString(), "-e", "stderr", "-c", "nginx.conf");
}

List<String> prepareGateway(Path directory, int port) throws Exception {
    CertificateAuthority authority = CertificateAuthority.generate();
    for (int index = 0; index < ADAPTER_COUNT; index++) {
        AdapterCertificate certificate = AdapterCertificate.generateCertificate();
        int adapterPort = bindServer(serverLoops.next(), 0, channel -> Http2Pipelines.addHandlers(channel, certificate.tls(), Sockets.createInitializer(
                stream -> stream.pipeline().addLast(new Http2StreamFrameToHttpObjectCodec(true), new HttpObjectAggregator(1 << 20), new Generator(true)))));
        adapters.add(new AdapterEndpoint("127.0.0.1", adapterPort, "", certificate.fingerprint()));
    }
    System.setProperty("sun.net.httpserver.nodelay", "true");
    HttpServer site = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 4096, "/", this::answerAsSite);
    site.setExecutor(Executors.newCachedThreadPool());
    site.start();
    SecretFiles.writeSecret(directory.resolve("token"), "token");
    Files.writeString(directory.resolve("authority.pem"), authority.getCredential().certificate());
    Files.write(directory.resolve("client.json"), Json.toBytes(new ClientConfig(ClientConfig.VERSION, null, "authority.pem", List.of(
            new ClientConfig.Site("a", null, null, null, List.of(URI.create("http://127.0.0.1:" + site.getAddress().getPort())), "token")))));
    return List.of("bin/edgebid", "gateway", "--dir", directory.toString(), "--site", "a", "--listen", "127.0.0.1:" + port);
}

/** Two sites of real nodes, 20 ms apart, with real adapters. All tasks fit the origin, and the moved ones the other site. */
List<String> startCity(Path directory, int port, int streamCount) throws Exception {
    String site = """
            {"id": "%s", "uplink_mbps": 100000, "machines": [{"count": %d, "accelerator_slots": %d, "memory_mib": 200000}],
             "warm_models": [{"model": "m", "accelerator_slots": 1, "memory_mib": 256, "task_count": %d}]}""";
    int movedCount = streamCount * MOVED_PERCENT / 100;
    Files.writeString(directory.resolve("city.json"), """
            {"sites": [%s, %s], "links": [{"from": "a", "to": "b", "rtt_ms": 20}]}""".formatted(
            site.formatted("a", Math.max(3, streamCount / TASKS_PER_SERVER + 1), TASKS_PER_SERVER, streamCount),
            site.formatted("b", Math.max(3, movedCount / TASKS_PER_SERVER + 2), TASKS_PER_SERVER, movedCount)));
    // The sandbox shows a server only the paths that its command names.
    Path jars = Path.of("cli/target").toAbsolutePath();
    // With C2, an idle server would compile for seconds of processor time just as the moves arrive.
    List<String> server = List.of(ProcessHandle.current().info().command().orElseThrow(), "-Xmx256m", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-XX:ActiveProcessorCount=2",
            "-DtokenIntervalMs=" + TOKEN_INTERVAL_MS, "-Djars=" + jars, "-cp", jars + "/edgebid.jar:" + jars + "/lib/*",
            Path.of("tools/measure/GatewayLoad.java").toAbsolutePath().toString(), "server", "{port}");
    Files.write(directory.resolve("executor.json"), Json.toBytes(Map.of("first_port", 1100, "last_port", 1100 + 3 * streamCount, "models", Map.of(
            "m", Map.of("adapter", "openai", "command", server, "server", Map.of("max_tasks", TASKS_PER_SERVER, "weights_mib", 1024))))));
    String cityDirectory = directory.resolve("city").toString();
    int exitCode = new ProcessBuilder("bin/edgebid", "cluster", "up", "--city", directory.resolve("city.json").toString(), "--dir", cityDirectory,
            "--processes-per-site", "all", "--process-executor", directory.resolve("executor.json").toString())
            .redirectErrorStream(true).redirectOutput(directory.resolve("cluster.log").toFile()).start().waitFor();
    if (exitCode != 0) {
        throw new IOException("cluster up has failed; see cluster.log");
    }
    Thread.sleep(Duration.ofSeconds(2 * WARM_UP_S));
    return List.of("bin/edgebid", "gateway", "--dir", cityDirectory, "--site", "a", "--listen", "127.0.0.1:" + port);
}

void answerAsSite(HttpExchange exchange) throws IOException {
    try (exchange) {
        String path = exchange.getRequestURI().getPath();
        exchange.getRequestBody().readAllBytes();
        exchange.sendResponseHeaders(200, 0);
        OutputStream output = exchange.getResponseBody();
        if (exchange.getRequestMethod().equals("PUT")) {
            String task = path.substring(path.lastIndexOf('/') + 1);
            if (pathsByTask.putIfAbsent(task, "") == null) {
                startTask(task);
            }
            output.write(Json.toBytes(PlacementAnswer.createDelayed(task, "preparing", null, "a", 0, 0, 0, null)));
        } else if (path.equals("/v1/events")) {
            for (Object event = null; ; event = events.poll(1, TimeUnit.SECONDS)) {
                output.write((Json.toText(event == null ? Map.of("type", "heartbeat", "cursor", "1", "time", "") : event) + "\n").getBytes(UTF_8));
                output.flush();
            }
        } else {
            output.write("{\"tasks\": []}".getBytes(UTF_8));
        }
    } catch (InterruptedException e) {
        throw new IOException(e);
    }
}

int findFreePort() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
        return socket.getLocalPort();
    }
}
