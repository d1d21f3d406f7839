package io.edgebid.client;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.net.spi.InetAddressResolver;
import java.net.spi.InetAddressResolverProvider;
import java.util.stream.Stream;

/** Replaces the system's resolver in this module's tests, so that no lookup leaves the JVM. */
public final class MockResolverProvider extends InetAddressResolverProvider {
    interface Lookup {
        Stream<String> findAddresses() throws UnknownHostException;
    }

    static final Lookup LOOPBACK = () -> Stream.of("127.0.0.1");

    /** Answers for every name. */
    static volatile Lookup lookup = LOOPBACK;

    @Override
    public InetAddressResolver get(Configuration configuration) {
        return new InetAddressResolver() {
            @Override
            public Stream<InetAddress> lookupByName(String host, LookupPolicy policy) throws UnknownHostException {
                return lookup.findAddresses().map(InetAddress::ofLiteral);
            }

            @Override
            public String lookupByAddress(byte[] address) throws UnknownHostException {
                throw new UnknownHostException();
            }
        };
    }

    @Override
    public String name() {
        return "mock";
    }
}
