import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.edgebid.api.ClientConfig;
import io.edgebid.api.PlacementAnswer;
import io.edgebid.api.json.Json;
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
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/*
 * Usage: java -cp 'cli/target/lib/*' tools/measure/GatewayLoad.java gateway|nginx|direct STREAM_COUNT PROXY_CORES NEW_DIRECTORY
 *
 * Streams 30 tokens a second to each client through a proxy, which runs on PROXY_CORES. This process is the clients, the site
 * and its adapters, so each token's delay is read from one clock. With a gateway, 30% of the streams then move in 10 s.
 */
static final int TOKEN_INTERVAL_MS = 33;
static final int ADAPTER_COUNT = 20;
static final int WARM_UP_S = 15;
static final int PHASE_S = 10;
static final int CUTOVER_MS = 50;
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
final Recorder delaysUs = new Recorder(3);
final Recorder pausesMs = new Recorder(3);

void main(String[] arguments) throws Exception {
    int streamCount = Integer.parseInt(arguments[1]);
    Path directory = Files.createDirectory(Path.of(arguments[3]).toAbsolutePath());
    serverLoops.forEach(loop -> startWheel((EventLoop) loop));
    int port = findFreePort();
    List<String> command = switch (arguments[0]) {
        case "gateway" -> prepareGateway(directory, port);
        case "nginx" -> prepareNginx(directory, port, arguments[2]);
        default -> List.of("sleep", "infinity");
    };
    Process proxy = new ProcessBuilder(Stream.concat(Stream.of("taskset", "-c", arguments[2]), command.stream()).toList())
            .redirectErrorStream(true).redirectOutput(directory.resolve("proxy.log").toFile()).start();
    boolean passed;
    try {
        Thread.sleep(5000);
        int target = arguments[0].equals("direct") ? startPlainServer() : port;
        for (int index = 0; index < streamCount; index++) {
            startClient(target, index);
            Thread.sleep(1);
        }
        Thread.sleep(Duration.ofSeconds(WARM_UP_S));
        measurePhase(arguments[0] + " steady", proxy, List.of());
        if (arguments[0].equals("gateway")) {
            measurePhase("gateway moves", proxy, List.copyOf(pathsByTask.keySet()).subList(0, pathsByTask.size() * 3 / 10));
        }
        passed = failureCount.get() == 0 && streamingCount.get() == streamCount;
    } finally {
        proxy.descendants().forEach(ProcessHandle::destroyForcibly);
        proxy.destroyForcibly();
    }
    System.exit(passed ? 0 : 1);
}

void measurePhase(String name, Process proxy, List<String> movedTasks) throws InterruptedException {
    delaysUs.reset();
    pausesMs.reset();
    double startCpuS = readCpuSeconds(proxy);
    long startNanos = System.nanoTime();
    for (int index = 0; index < movedTasks.size(); index++) {
        String task = movedTasks.get(index);
        clientLoops.schedule(() -> moveTask(task), 1000L * PHASE_S * index / movedTasks.size(), TimeUnit.MILLISECONDS);
    }
    Thread.sleep(Duration.ofSeconds(PHASE_S + 1));
    double elapsedS = (System.nanoTime() - startNanos) / 1e9;
    Histogram delays = delaysUs.getIntervalHistogram();
    Histogram pauses = pausesMs.getIntervalHistogram();
    System.out.printf("%s: %d streams, %d failed, %.0f tokens/s, delay p50 %.2f p99 %.2f max %.0f ms, proxy %.2f cores, "
                    + "%d of %d moves continued, pause p50 %d p99 %d ms%n",
            name, streamingCount.get(), failureCount.get(), delays.getTotalCount() / elapsedS, delays.getValueAtPercentile(50) / 1e3,
            delays.getValueAtPercentile(99) / 1e3, delays.getMaxValue() / 1e3, (readCpuSeconds(proxy) - startCpuS) / elapsedS,
            pauses.getTotalCount(), movedTasks.size(), pauses.getValueAtPercentile(50), pauses.getValueAtPercentile(99));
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
        wheel.get((int) (tick[0]++ % TOKEN_INTERVAL_MS)).forEach(Generator::sendToken);
        loop.schedule(step[0], startNanos + tick[0] * 1_000_000 - System.nanoTime(), TimeUnit.NANOSECONDS);
    };
    loop.execute(step[0]);
}

/** Each token is " INDEX:NANOS:FIRST", where FIRST marks the first of a continuation. */
final class Generator extends SimpleChannelInboundHandler<FullHttpRequest> {
    static final Pattern TOKEN_COUNT = Pattern.compile("\"token_count\":(\\d+)");
    final boolean adapter;
    Channel channel;
    Set<Generator> slot;
    int tokenCount;
    boolean continuing;

    Generator(boolean adapter) {
        this.adapter = adapter;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
        channel = context.channel();
        Matcher prior = TOKEN_COUNT.matcher(request.content().toString(UTF_8));
        tokenCount = prior.find() ? Integer.parseInt(prior.group(1)) : 0;
        continuing = tokenCount > 0;
        generatorsByPath.put(request.uri(), this);
        HttpResponse response = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK);
        HttpUtil.setTransferEncodingChunked(response, !adapter);
        channel.writeAndFlush(response);
        slot = wheelsByLoop.get(channel.eventLoop()).get(ThreadLocalRandom.current().nextInt(TOKEN_INTERVAL_MS));
        slot.add(this);
    }

    void sendToken() {
        String text = " " + tokenCount++ + ":" + System.nanoTime() + ":" + (continuing ? 1 : 0);
        continuing = false;
        String line = adapter
                ? "{\"part\":{\"index\":0,\"delta\":{\"content\":\"" + text + "\"},\"logprobs\":null,\"finish_reason\":null},\"token_count\":" + tokenCount + "}\n"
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
    String body = "{\"model\":\"m\",\"stream\":true,\"messages\":[{\"role\":\"user\",\"content\":\"" + index + "\"}]}";
    String request = "POST /v1/chat/completions HTTP/1.1\r\nHost: a\r\nContent-Length: " + body.length() + "\r\n\r\n" + body;
    Sockets.openConnection(clientLoops.next(), "127.0.0.1", port, channel -> channel.pipeline().addLast(
            new LineBasedFrameDecoder(1 << 20), new SimpleChannelInboundHandler<ByteBuf>() {
                int expectedIndex;
                long lastNanos;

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
                        if (fields[2].equals("1")) {
                            pausesMs.recordValue((nowNanos - lastNanos) / 1_000_000);
                        }
                        lastNanos = nowNanos;
                    }
                }

                @Override
                public void channelInactive(ChannelHandlerContext context) {
                    failureCount.incrementAndGet();
                }
            }));
}

int startPlainServer() throws Exception {
    return bindServer(serverLoops, channel -> channel.pipeline()
            .addLast(new HttpServerCodec(), new HttpObjectAggregator(1 << 20), new Generator(false)));
}

int bindServer(EventLoopGroup loops, Consumer<Channel> initializer) throws Exception {
    Channel listener = Sockets.bindListener(loops, new InetSocketAddress("127.0.0.1", 0), initializer).sync().channel();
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
            """.formatted(workerCount, port, startPlainServer()));
    return List.of("nginx", "-p", directory.toString(), "-e", "stderr", "-c", "nginx.conf");
}

List<String> prepareGateway(Path directory, int port) throws Exception {
    CertificateAuthority authority = CertificateAuthority.generate();
    for (int index = 0; index < ADAPTER_COUNT; index++) {
        AdapterCertificate certificate = AdapterCertificate.generateCertificate();
        int adapterPort = bindServer(serverLoops.next(), channel -> Http2Pipelines.addHandlers(channel, certificate.tls(), Sockets.createInitializer(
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
