package io.edgebid.lab.check;

/** A closed range of the record's clock. */
public record Interval(long startUs, long endUs) {
    /** The end of an interval that the record never closes. Adding a timeout to it does not overflow. */
    public static final long NEVER = Long.MAX_VALUE / 2;

    public boolean overlaps(Interval other) {
        return startUs <= other.endUs && other.startUs <= endUs;
    }

    public boolean contains(long timeUs) {
        return startUs <= timeUs && timeUs <= endUs;
    }

    public Interval extendBy(long beforeUs, long afterUs) {
        return new Interval(startUs - beforeUs, endUs + afterUs);
    }
}
