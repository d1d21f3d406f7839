package io.edgebid.core.ledger;

import java.util.AbstractCollection;
import java.util.Collection;
import java.util.Iterator;

/** The current version of a row. All indexes of its table share it, so a write that changes no key touches none of them. */
final class RowHandle<V> {
    V row;

    RowHandle(V row) {
        this.row = row;
    }

    /** Returns a live, unmodifiable view. */
    static <V> Collection<V> viewRows(Collection<RowHandle<V>> handles) {
        return new AbstractCollection<>() {
            @Override
            public int size() {
                return handles.size();
            }

            @Override
            public Iterator<V> iterator() {
                Iterator<RowHandle<V>> iterator = handles.iterator();
                return new Iterator<>() {
                    @Override
                    public boolean hasNext() {
                        return iterator.hasNext();
                    }

                    @Override
                    public V next() {
                        return iterator.next().row;
                    }
                };
            }
        };
    }
}
