import java.io.*;
import java.nio.ByteBuffer;
import java.nio.channels.*;
import java.util.*;
import java.util.concurrent.*;

// Answers each line of its input after a timer and some work on another thread, and counts its signals.
public class Loop {
  public static void main(String[] words) throws Exception {
    Semaphore signals = new Semaphore(0), ticks = new Semaphore(0);
    sun.misc.Signal.handle(new sun.misc.Signal("TERM"), signal -> signals.release());
    ScheduledExecutorService pool = Executors.newScheduledThreadPool(3);
    pool.scheduleAtFixedRate(ticks::release, 1, 1, TimeUnit.MILLISECONDS);
    Selector selector = Selector.open();
    Pipe pipe = Pipe.open();
    pipe.source().configureBlocking(false).register(selector, SelectionKey.OP_READ);
    System.out.println(ProcessHandle.current().pid());
    BufferedReader lines = new BufferedReader(new InputStreamReader(System.in));
    long sum = 0;
    for (String line; (line = lines.readLine()) != null;) {
      Random random = new Random(sum + line.hashCode());
      pool.schedule(() -> {
        TreeSet<Integer> garbage = new TreeSet<>();
        for (int i = 0; i < 20000; i++) garbage.add(random.nextInt());
        return pipe.sink().write(ByteBuffer.allocate(8).putLong(0, garbage.hashCode()));
      }, 3, TimeUnit.MILLISECONDS);
      ByteBuffer answer = ByteBuffer.allocate(8);
      while (answer.hasRemaining()) selector.select(key -> read(pipe, answer));
      ticks.drainPermits();
      ticks.acquire();
      sum = sum * 31 + answer.getLong(0);
      System.out.println(line + " " + sum);
    }
    signals.acquire(Integer.parseInt(words[0]));
    System.out.println("signals too many: " + signals.availablePermits());
    pool.shutdownNow();
  }

  static void read(Pipe pipe, ByteBuffer into) {
    try {
      pipe.source().read(into);
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }
}
