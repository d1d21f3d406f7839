package io.edgebid.node.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.Configurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxyUtil;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.LayoutBase;
import ch.qos.logback.core.encoder.LayoutWrappingEncoder;
import ch.qos.logback.core.spi.ContextAwareBase;
import io.edgebid.api.json.Json;
import java.util.LinkedHashMap;
import java.util.Map;

/** Logs one JSON object a line to standard error. Logback's XML reader would cost 16 MiB (journal/monitoring.md). */
public final class LogConfigurator extends ContextAwareBase implements Configurator {
    /** The level that applies unless {@code EDGEBID_LOG_LEVEL} names one. */
    public static final String DEFAULT_LEVEL_PROPERTY = "edgebid.defaultLogLevel";

    @Override
    public ExecutionStatus configure(LoggerContext loggers) {
        LayoutWrappingEncoder<ILoggingEvent> encoder = new LayoutWrappingEncoder<>();
        encoder.setCharset(UTF_8);
        encoder.setLayout(new JsonLayout());
        encoder.start();
        ConsoleAppender<ILoggingEvent> appender = new ConsoleAppender<>();
        appender.setContext(loggers);
        appender.setTarget("System.err");
        appender.setEncoder(encoder);
        appender.start();

        Logger root = loggers.getLogger(Logger.ROOT_LOGGER_NAME);
        root.addAppender(appender);
        String levelName = System.getenv("EDGEBID_LOG_LEVEL");
        root.setLevel(Level.toLevel(levelName, Level.toLevel(System.getProperty(DEFAULT_LEVEL_PROPERTY), Level.INFO)));
        if (levelName != null && Level.toLevel(levelName, null) == null) {
            root.warn("EDGEBID_LOG_LEVEL must be debug, info, warn, error or off, got {}", levelName);
        }
        loggers.getLogger("io.netty").setLevel(Level.WARN);
        // MicroRaft reports routine elections as errors. io.edgebid.node.replication logs what an operator needs.
        loggers.getLogger("io.microraft").setLevel(Level.OFF);
        return ExecutionStatus.DO_NOT_INVOKE_NEXT_IF_ANY;
    }

    private static final class JsonLayout extends LayoutBase<ILoggingEvent> {
        @Override
        public String doLayout(ILoggingEvent event) {
            if (event.getMDCPropertyMap().containsKey(NodeServer.WARM_UP_LOG_KEY)) {
                return "";
            }
            Map<String, String> fields = new LinkedHashMap<>();
            fields.put("time", event.getInstant().toString());
            fields.put("level", event.getLevel().toString());
            fields.put("message", event.getFormattedMessage());
            fields.putAll(event.getMDCPropertyMap());
            fields.put("logger", event.getLoggerName());
            if (event.getThrowableProxy() != null) {
                fields.put("stack_trace", ThrowableProxyUtil.asString(event.getThrowableProxy()));
            }
            return Json.toText(fields) + "\n";
        }
    }
}
