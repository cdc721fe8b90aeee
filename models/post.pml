// What the other models build on: Post's promises, crashes and views.
//
// Messages between two live nodes arrive once and in order. Each node learns of a crash in its own time, but
// no later than a message from a node that knows of it, and then hears nothing more from the dead node.
// A model defines CRASHES, MORTAL(node) and the DEPTH of a wire, and the inlines `on_view` and `on_message`, before it uses NODE_STEPS.

#define N 3
#define NONE 7
#define BIT(n) (1 << (n))

chan wire[N * N] = [DEPTH] of { mtype, byte, byte, byte };  // The kind, the sender's view, and two values.
byte crashes;          // Also the number of the latest view.
byte fell_in[N];       // The view that declares the node dead, or 0.
byte view[N];

#define CRASHED(n) (fell_in[n] != 0)
#define SEES_UP(n) ((n) != NONE && (fell_in[n] == 0 || fell_in[n] > view[me]))

inline post(to, kind, a, b) {
  if
  :: CRASHED(to) -> skip
  :: else -> assert(nfull(wire[me * N + (to)])); wire[me * N + (to)] ! kind, view[me], a, b
  fi
}

inline discard(from) {
  do
  :: nempty(wire[(from) * N + me]) -> wire[(from) * N + me] ? _, _, _, _
  :: empty(wire[(from) * N + me]) -> break
  od
}

inline install_view() {
  view[me]++;
  for (i : 0 .. N - 1) {
    if
    :: fell_in[i] == view[me] -> discard(i)
    :: else -> skip
    fi
  }
  on_view()
}

inline receive(sender) {
  from = sender;
  wire[from * N + me] ? kind, sent_in, x, y;
  do
  :: view[me] < sent_in -> install_view()
  :: else -> break
  od;
  on_message()
}

inline crash() {
  crashes++;
  fell_in[me] = crashes;
  for (i : 0 .. N - 1) { discard(i) }
}

// A node's scratch variables, cleared after each step so that they do not multiply the states.
#define SCRATCH byte from, sent_in, x, y, i; mtype kind
#define CLEAR from = 0; sent_in = 0; x = 0; y = 0; i = 0; kind = 0
#define STEP(guard, action) :: atomic { !CRASHED(me) && (guard) -> action; CLEAR }
#define NODE_STEPS \
  STEP(len(wire[0 * N + me]) > 0, receive(0)) \
  STEP(len(wire[1 * N + me]) > 0, receive(1)) \
  STEP(len(wire[2 * N + me]) > 0, receive(2)) \
  STEP(view[me] < crashes, install_view())

#define MAY_CRASH STEP(crashes < CRASHES && MORTAL(me), crash())
#define WIRES_EMPTY (len(wire[0]) + len(wire[1]) + len(wire[2]) + len(wire[3]) + len(wire[4]) + \
                     len(wire[5]) + len(wire[6]) + len(wire[7]) + len(wire[8]) == 0)
#define KNOWS_ALL(n) (CRASHED(n) || view[n] == crashes)
#define QUIET (WIRES_EMPTY && KNOWS_ALL(0) && KNOWS_ALL(1) && KNOWS_ALL(2))
