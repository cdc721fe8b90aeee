/* Post among more nodes than post.pml has: one pool, sorted by link, and in order of sending within a link.
 * A model first defines POOL, `member`, `latest` and `view`. */
byte count, link[POOL], head[POOL], body[POOL];
#define from_of(k) (link[k] >> 3)
#define to_of(k) (link[k] & 7)
#define kind_of(k) (head[k] >> 4)
#define stamp_of(k) (head[k] & 15)
hidden byte a, j;

inline send(s, r, what, payload) {
  if
  :: member(r, latest) ->
    assert(count < POOL);
    j = count;
    do
    :: j > 0 && link[j - 1] > (s << 3 | r) -> link[j] = link[j - 1]; head[j] = head[j - 1]; body[j] = body[j - 1]; j--
    :: else -> break
    od;
    link[j] = s << 3 | r; head[j] = (what) << 4 | view[s]; body[j] = payload; count++
  :: else
  fi
}

inline remove(slot) {
  count--;
  for (j : slot .. POOL - 2) { link[j] = link[j + 1]; head[j] = head[j + 1]; body[j] = body[j + 1] }
  link[POOL - 1] = 0; head[POOL - 1] = 0; body[POOL - 1] = 0
}

inline discard(condition) {
  a = 0;
  do
  :: a < count -> if :: condition -> remove(a) :: else -> a++ fi
  :: else -> break
  od;
  skip
}
