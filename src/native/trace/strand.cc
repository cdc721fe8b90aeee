#include "native/trace/strand.h"

#include <sys/mman.h>
#include <ucontext.h>
#ifdef __SANITIZE_ADDRESS__
#include <sanitizer/common_interface_defs.h>
#endif

#include <atomic>
#include <semaphore>

#include "base/invariant.h"
#include "native/trace/registers.h"

namespace vproc::native {
namespace {

// The longest that the tracing thread waits for another.
constexpr Duration patience = 1ms;

struct StackBounds {
  const void* bottom = nullptr;
  std::size_t size = 0;
};

// AddressSanitizer must know which stack is in use, or it takes the frames that an exception left for
// overflows.
#ifdef __SANITIZE_ADDRESS__
void before_switch(void** saved, StackBounds next) {
  __sanitizer_start_switch_fiber(saved, next.bottom, next.size);
}
StackBounds after_switch(void* saved) {
  StackBounds former;
  __sanitizer_finish_switch_fiber(saved, &former.bottom, &former.size);
  return former;
}
#else
void before_switch(void** /*saved*/, StackBounds /*next*/) {}
StackBounds after_switch(void* /*saved*/) { return {}; }
#endif

}  // namespace

// A stack, which is used for one piece after another. It is as large as a thread's, since a piece in vsh may
// give the node a turn.
class Strand::Fiber {
 public:
  // Nearly every piece ends without waiting, so one spare fiber serves them all.
  static std::unique_ptr<Fiber>& spare() {
    static std::unique_ptr<Fiber> fiber;
    return fiber;
  }

  Fiber()
      : stack_(mmap(nullptr, stack_size, PROT_READ | PROT_WRITE,
                    MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | MAP_STACK, -1, 0)) {
    if (stack_ == MAP_FAILED) throw std::bad_alloc();
    mprotect(stack_, page_size, PROT_NONE);
    getcontext(&inside_);
    inside_.uc_stack = {.ss_sp = stack_, .ss_size = stack_size};
    makecontext(&inside_, serve, 0);
  }
  Fiber(const Fiber&) = delete;
  ~Fiber() { munmap(stack_, stack_size); }

  void enter() {
    entered = this;
    void* saved = nullptr;
    before_switch(&saved, {stack_, stack_size});
    swapcontext(&outside_, &inside_);
    after_switch(saved);
  }
  void leave() {
    void* saved = nullptr;
    before_switch(&saved, outside_stack_);
    swapcontext(&inside_, &outside_);
    outside_stack_ = after_switch(saved);
  }

  std::function<void()> piece;  // Until it has ended.

 private:
  static constexpr std::size_t stack_size = 8 << 20;
  static inline Fiber* entered = nullptr;

  static void serve() {
    entered->outside_stack_ = after_switch(nullptr);
    for (Fiber& self = *entered;; self.leave()) {
      self.piece();
      self.piece = nullptr;
    }
  }

  void* stack_;
  StackBounds outside_stack_;
  ucontext_t inside_{}, outside_{};
};

struct Strand::Call {
  std::function<bool()> make;
  Instant began = std::chrono::steady_clock::now();
  std::binary_semaphore returned{0};
  std::atomic<bool> is_wanted = true;  // Once the process is gone, its ID may be another's.
  std::atomic<bool> has_succeeded = false;
  bool has_no_thread = false;
  bool is_over = false;
};

Strand::Strand(agent::Workers& workers, std::function<void()> on_change)
    : workers_(workers), on_change_(std::move(on_change)) {}

Strand::~Strand() { INVARIANT(!is_waiting(), "a process is forgotten in the middle of its work"); }

void Strand::run(std::function<void()> piece) {
  INVARIANT(running_ == nullptr, "a process's work is begun inside other work of its");
  if (is_waiting()) return pieces_.push_back(std::move(piece));
  std::unique_ptr<Fiber> fiber = Fiber::spare() ? std::move(Fiber::spare()) : std::make_unique<Fiber>();
  fiber->piece = std::move(piece);
  enter(std::move(fiber));
}

void Strand::enter(std::unique_ptr<Fiber> fiber) {
  running_ = fiber.get();
  fiber->enter();
  running_ = nullptr;
  if (!fiber->piece) {
    Fiber::spare() = std::move(fiber);
    return;
  }
  waiting_ = std::move(fiber);
  on_change_();
}

bool Strand::call_on_thread(std::function<bool()> call) {
  if (running_ == nullptr) return call();
  const auto made = std::make_shared<Call>(std::move(call));
  const auto work = [made]() -> OrErrno<void> {
    made->has_succeeded = made->is_wanted && made->make();
    made->returned.release();
    return {};
  };
  workers_.run(std::hash<Strand*>()(this), work, lifetime_.guard([this, made](const OrErrno<void>& outcome) {
    made->has_no_thread = !outcome;
    made->is_over = true;
    if (call_ == made) on_change_();
  }));
  if (made->returned.try_acquire_for(patience)) return made->has_succeeded;
  call_ = made;
  running_->leave();
  call_.reset();
  made->is_wanted = false;
  return made->has_no_thread ? made->make() : made->is_over && made->has_succeeded;
}

Duration Strand::time_waited() const {
  return call_ ? std::chrono::steady_clock::now() - call_->began : Duration::zero();
}

void Strand::resume() {
  if (is_waiting() && call_->is_over) go_on();
}

void Strand::give_up() {
  if (is_waiting()) go_on();
}

void Strand::go_on() {
  enter(std::move(waiting_));
  while (!is_waiting() && !pieces_.empty()) {
    auto piece = std::move(pieces_.front());
    pieces_.pop_front();
    run(std::move(piece));
  }
}

}  // namespace vproc::native
