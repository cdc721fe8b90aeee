// The trapped system calls, with their cluster meaning. trace/filter.cc says which ones those are.
#pragma once

#include <array>

#include "native/process/proxies.h"
#include "native/process/syscall.h"
#include "native/trace/filter.h"
#include "native/trace/pins.h"

namespace vproc::native {
struct Lineage;
}

namespace vproc::native::calls {

inline constexpr Address default_handler = 0, ignoring_handler = 1;  // SIG_DFL, SIG_IGN

Task handle(Syscall& call);
// While the process is stopped or frozen: the call is made again afterwards.
Task put_off(Syscall& call);

// screen.cc
void lend_listener(
    const Syscall& call);  // For one that was asked, and that a borrowing thread could have let by.
Task screen(Syscall& call, Task (*handler)(Syscall&));
// For a call that a signal has interrupted. True if it was waiting only for us to hear its question.
bool was_only_screened(const Process& process, const Tracee& tracee, const Registers& call);
// For a call whose entry we have seen, which the filter may let by.
bool must_be_caught(const Process& process, const Registers& call);
bool may_begin_to_see_looks(const Process& process, const Registers& call);
Task begin_to_see_looks(Syscall& call);  // And then has the call made again.

// unlike_machines.cc
// Whether `compare_file` would have nothing to ask. Any thread may call this.
bool is_known_alike(const Services& services, bridge::Key process, const files::Route& route,
                    const files::Reached& reached, likeness::FileUse::Kind kind);
// Once the call's path at `index` has been walked. Answers the call, which is then made again, unless this
// machine has there what the job's model does.
// For a call whose path has given `only_at_home`. It is made again there, or executes a placeholder.
Task go_to_local_place(Syscall& call, std::string path);
Task compare_file(Syscall& call, files::Route route, std::size_t index, likeness::FileUse::Kind kind);

// stream_locks.cc
Task claim_stream(Syscall& call);     // For a record lock. Answers the call unless the kernel may make it.
Task release_streams(Syscall& call);  // It lets a call run that may give up such a lock.

// news.cc
Task with_sweeps(Syscall& call, Task (*handler)(Syscall&));

// family.cc
Task set_word_to_clear(Syscall& call);  // See Thread::word_to_clear. It then has the call made again.
Task clone(Syscall& call);
Task wait4(Syscall& call);
Task waitid(Syscall& call);
void end_make_if_shell_was_lost(Syscall& call, const Waited& child);  // In make_shell.cc.
Task getrusage(Syscall& call);
Task times(Syscall& call);
Task change_credentials(Syscall& call, Task change);  // Which clears the parent-death signal.
Task exit_thread(Syscall& call);                      // first_thread.cc
Task prctl(Syscall& call);
Task ptrace(Syscall& call);

// pid_namespaces.cc
bool is_namespaces_own(const Syscall& call);
Task leave_to_namespace(Syscall& call);

// mounting.cc
Task change_mounts(Syscall& call);

// pid_files.cc
Task pidfd_open(Syscall& call);
Task pidfd_getfd(Syscall& call);
Task add_pid_file(Syscall& call, Pid pid, long& fd);  // Once the call has returned. `fd` may be an error.

// own_answers.cc
// For getpid, gettid and a signal to the caller. It may have the call made again.
Task count_own_question(Syscall& call);
void divert_restorer(const Syscall& call);  // At rt_sigreturn.
void forget_own_id(
    const Syscall& call);  // Before any clone, and before the program adds a filter of its own.

// identity.cc
// The PID of a real process as the program may know it. As in a PID namespace, 0 for a stranger.
pid_t known_pid(const Syscall& call, pid_t real);
// The same, for a process on any node of this machine. It gives -EAGAIN if a node does not answer.
Task find_known_pid(Syscall& call, pid_t& pid);
// Of a record lock that is in the way of one of that type. 0 if none of the job's programs has one, and
// negative if that cannot be told.
Task find_lock_holder(Syscall& call, const std::string& path, int type, pid_t& pid);
// Of the job's processes. Answers the call only if it fails.
Task find_owner_of_thread(Syscall& call, std::uint32_t thread, int& pid);
Task signal_thread_of(Syscall& call, int pid, std::uint32_t thread, SignalInfo info);  // Answers the call.
Task semaphores_last_pid(Syscall& call);
Task status_of_ipc(Syscall& call);
Task own_id(Syscall& call);
Task set_tid_address(Syscall& call);
Task group_or_session_of(Syscall& call);
Task setpgid(Syscall& call);
Task setsid(Syscall& call);
Task set_user(Syscall& call);
Task set_capabilities(Syscall& call);
Task with_pid(Syscall& call, int index);
Task with_kind_and_pid(Syscall& call, int process_kind);
Task with_capability_header(Syscall& call);
Task with_cpu_clock(Syscall& call);
Task owner_of_file(Syscall& call);

// locks.cc
Task futex(Syscall& call);
Task share_memory(Syscall& call);
Task exec(Syscall& call);
Task hand_on_bare_script(Syscall& call);  // bare_scripts.cc. It may rewrite an execve.

// pins.cc
Task pin(Syscall& call, PinScope scope, std::string_view why);
Task set_memory_policy(Syscall& call);
Task set_scheduling_class(Syscall& call);
Task protection_key(Syscall& call);
Task drop_pages(Syscall& call);
void note_semaphore_undo(const Syscall& call);
bool shows_other_devices(const Syscall& call);        // Than the real ones, for some files.
Task with_known_device(Syscall& call, Task handler);  // For one of status_calls, after its usual handler.

// signals.cc
Task kill(Syscall& call);
Task pidfd_send_signal(Syscall& call);
Task kill_thread(Syscall& call);
Task give_way_to_signal(Syscall& call);  // That the gate keeps back. The call is then made again.
Task sigaction(Syscall& call);
Task signalfd(Syscall& call);
Task sigreturn(Syscall& call);

// background.cc
Task follow_action(Syscall& call, int signal, Address handler);  // As the program sets one.
bool take_report_of_trap(Syscall& call);                // False if the sigaction is the program's own.
void note_action(const Syscall& call, bool has_flags);  // After `follow_action`.
void note_call_after_action(Process& process, const Tracee& tracee, const Registers& entry);
void make_up_for_interrupt(Process& process);
void note_spawn(const Syscall& call);
void note_execve(const Syscall& call);
void settle_interrupts(Process& process, const Lineage& before);  // After an exec.

// timers.cc
Task create_timer(Syscall& call);
Task set_timer(Syscall& call);
Task get_timer(Syscall& call);
Task delete_timer(Syscall& call);
Task get_overruns(Syscall& call);
void count_expiries(Process& process, siginfo_t& info);  // For a timer's signal that the program is taking.
void doubt_expiries(Process& process);
// Before a signal's action changes. If a timer needs a new pace, has the call made again.
Task pace_timers(Syscall& call, int signal, bool is_to_be_ignored);
// At rt_sigreturn. If a timer leaves the program no time, slows it, and has the call made again.
Task ease_timers(Syscall& call);
void note_late_ticks(const Syscall& call);  // Once that has returned.
// For an alarm that a new program takes over from a managed process. Gives what the kernel is to have.
Alarm pace_alarm(Process& process, Alarm alarm);
std::optional<Alarm> alarm_left(const Process& process);  // For a managed shell to take over.
void forget_posix_timers(Process& process);

// sockets.cc
Task peer_credentials(Syscall& call);
Task send_message(Syscall& call);
Task receive_message(Syscall& call);
bool has_descriptors(const Tracee& tracee, Address header);
// Once the kernel has received. A batch may have had `earlier` messages already. Answers nothing.
Task show_senders(Syscall& call, std::uint64_t earlier);

// waiting.cc
Task semtimedop(Syscall& call);
Task sleep(Syscall& call);
Task sigtimedwait(Syscall& call);
Task poll(Syscall& call);

// transfer.cc
Task read(Syscall& call);
Task write(Syscall& call);
Task read_at(Syscall& call);
Task write_at(Syscall& call);
// These answer the call as if it were `asked`, which is a pread or one of its kin.
Task read_file_at(Syscall& call, Stream file, Registers asked);
Task write_file_at(Syscall& call, Stream file, Registers asked);
Task lseek(Syscall& call);
// For bytes that a call has taken from a proxy's stream, and could not deliver.
Task put_back(Syscall& call, std::shared_ptr<Proxy> proxy, std::string data);
std::string take_undelivered(Proxy& proxy, std::size_t limit);
Task count_input(Syscall& call);
// For a thread that has stopped. Empty unless its write to `proxy` has just returned short.
std::string part_written(const Tracee& tracee, const Proxy& proxy);
Task resize_pipe(Syscall& call);
bool writes_to_shut_pump(const Process& process, pid_t tid, const Registers& call);
// With the O_NONBLOCK of the descriptor that is the call's argument `index`.
Io as_opened(const Syscall& call, const Stream& stream, Io io, int index = 0);
WriteTerms terms_of(const Syscall& call);
long failure(int error, const Stream& stream);  // The result of a call whose Io has ended so.
// Of a thread at a signal: its call shows as interrupted, though on Linux it would not have waited.
bool was_only_asking(const Process& process, const Tracee& tracee, const Registers& registers);

// splices.cc
Task splice(Syscall& call);  // Also tee and sendfile.
Task vmsplice(Syscall& call);
bool splices_without_waiting(const Syscall& call);

// aio.cc
Task io_submit(Syscall& call);

// interrupted.cc
bool is_never_restarted(long call);  // By the kernel, which gives EINTR after any stop.
// For a thread that has stopped with these registers. True if its call is to be made again, since the stop
// has ended it early. The thread's progress then says how it goes on.
bool prepare_to_resume(const Process& process, Thread& thread, const Registers& registers);
bool is_resumed_in_kernel(const Syscall& call);
Task resume_in_kernel(Syscall& call);

// file_locks.cc
Task map_shared_file(Syscall& call);
Task seek(Syscall& call, Sought sought, std::optional<Error>& error);  // Answers nothing.
Task await_other_machine(Syscall& call, Sought lock);
Task flock(Syscall& call);
bool is_record_lock(const Syscall& call);
Task lock_at_once(Syscall& call);  // For an F_SETLK that was asked.
Task lock_record(Syscall& call);

// distant.cc
std::shared_ptr<Proxy> proxy_for(const Syscall& call, std::uint32_t type,
                                 int index = 0);  // By its S_IFMT bits.
// Has the call made again at the home of `stream`. If the process cannot go there, the call fails with
// `error`, and the user hears that the program could not do `what`.
Task go_home(Syscall& call, Stream stream, int error, std::string_view what);
Task await_departure(Syscall& call);  // For a moment, and then has the call made again.
Task on_file(Syscall& call, Stream file, FileCall what, IoResult& result);
// Leaves `status` empty if the home gives an error, or if the call must be made again.
Task describe(Syscall& call, Stream file, std::optional<OpenFileStatus>& status);
Task status(Syscall& call);
Task status_flags(Syscall& call);
Task truncate_or_sync(Syscall& call);
// Answers only if the path is such as /dev/stdin, or `undo_open_of_far_file` has found it to be.
Task open_far_file(Syscall& call, int path_index, int flags, bool& is_far_file);
bool may_meet_far_file(const Syscall& call);
// For an open that has returned. If a link has led it to a far file's proxy, has it made again.
Task undo_open_of_far_file(Syscall& call, int path_index);
Task alter_by_name(Syscall& call);  // For one of altering_calls.
Task read_link(Syscall& call);
std::string string_read_by(const std::function<bool(Address, std::span<char>)>& read, Address at);
std::string string_at(const Tracee& tracee, Address at);
inline std::string string_at(const Syscall& call, Address at) { return string_at(call.tracee, at); }
Task count_rest_of_file(Syscall& call, Stream file);  // FIONREAD
std::optional<std::uint64_t> file_size_limit(const Syscall& call);
void refuse_for_size(Syscall& call);
Task advise(Syscall& call);  // posix_fadvise
Task file_system_status(Syscall& call);
Task change_file(Syscall& call);
Task map(Syscall& call);
Task socket_name(Syscall& call);
Task socket_option(Syscall& call);
Task use_socket(Syscall& call);

// far_folders.cc
Task visit_far_folders(Syscall& call);  // Answers only a call that uses one.

// logs.cc
Task inject_long_filter(Syscall& call, Traps traps, bool& is_added);  // For a call that has returned.
Task skip(Syscall& call);                            // Others can be injected only once a call has returned.
Task gather_log(Syscall& call, int fd, int flags);   // For a call that has returned.
Task gather_opened_log(Syscall& call, int flags);    // The same for an open, which it may have made again.
bool answer_put_off_open(Syscall& call, int flags);  // If the call is such a repetition.
Task begin_to_append(Syscall& call);       // For an fcntl that may set O_APPEND on a real descriptor.
bool asks_to_append(const Syscall& call);  // By RWF_APPEND.
// Whether the call's real descriptor appends to a log whose keeper may be elsewhere.
bool appends_to_far_log(const Syscall& call);
// For such a call: gives a new opening of that log, which goes to its keeper. Null if there can be none.
Task open_at_keeper(Syscall& call, Stream& log);
Task catch_up_with_keeper(Syscall& call, bool moves_offset);  // After a write to that opening.
// For a file whose home has come to this node: puts the agent's descriptor `home` in place of the program's
// proxies.
Task exchange_proxies(Syscall& call, Stream file, int home, bool is_far_log, bool& is_done);
// These answer a call on a proxy only if that is a shared log's, and the log can be opened here.
Task take_log_back(Syscall& call,
                   Stream log);  // The call is made again, with a real descriptor in its place.
Task use_log_here(Syscall& call, Stream log,
                  int index);  // It is made on another opening, and the proxy stays.

// Sets `received` to the program's number for it, if that can be done. These two are for a call that has
// returned.
Task give_descriptor(Syscall& call, RealFd given, int& received);
Task replace_descriptor(Syscall& call, int fd, RealFd given, bool& is_done);
// Makes the call with `file` as its argument `index`.
Task run_on_opening(Syscall& call, RealFd file, int index);

// blocking_mode.cc
bool is_about_shared_mode(const Syscall& call);  // Of an fcntl or an ioctl.
Task blocking_mode(Syscall& call);
// For a descriptor that has a mode of its own, and is about to have O_NONBLOCK. Answers nothing.
Task retire_if_pump(Syscall& call, int fd);

// clients_files.cc. Each is for a call on the proxy of a client's `file`, and may leave it unanswered.
std::optional<Maker> rights_at_client(const Syscall& call);
// For a program whose loan of the client's descriptors has been recalled.
bool must_return_outputs(const Process& process, const Registers& call);
Task return_outputs(Syscall& call);
bool returns_outputs_first(Syscall& call);                    // If so, the call will be made again.
Task alter_at_client(Syscall& call, Stream file, int first);  // `first` is the index of the new value.
Task map_clients_file(Syscall& call, Stream file);
Task lock_record_of_clients_file(Syscall& call, Stream file);

// making.cc
std::optional<Maker> maker_of(const Syscall& call);  // Empty if the caller has its job's rights.
Task make(Syscall& call);
bool is_look(const Syscall& call);
Task look(Syscall& call);
Task create(Syscall& call, int path_index, int flags);
// `folder_index` is -1 for a call that takes no folder's descriptor.
bool may_lead_through_link(const Syscall& call, int folder_index, int path_index);

// added_filters.cc
Task make_return(Syscall& call);  // For a call that has its answer. Only then can another be injected.
bool may_add_filter_before(const Process& process, const Registers& call);
Task add_filter(Syscall& call, Address filter, unsigned short length);  // In place of the call.
Task add_own_filter(Syscall& call);
Task inject_closes_filter(Syscall& call);  // Once the call has been answered.
bool writes_to_pipe_in_doubt(const Process& process, pid_t tid, const Registers& call);  // See PipesInDoubt.
Task await_end_of_doubt(Syscall& call);
// See process/owed_pipes.h.
bool may_trap_owed_pipes(const Process& process, const Registers& call);
Task trap_owed_pipes(Syscall& call);  // And then has the call made again.

// watching.cc. A program with a filter of its own can be given no more.
Watched every_descriptor();
Task watch(Syscall& call, Watched wanted, bool& has_failed);   // Once the call has returned.
Task watch_if_proxy(Syscall& call, int fd, bool& has_failed);  // The same.
Task watch_result(Syscall& call);                              // Of a call that gives a descriptor.
Task watch_first(Syscall& call, Watched wanted);  // Has the call made again, if it adds a filter.
// For a call whose entry we have seen. True if it is on a proxy, and the filter would let it by.
bool note_step(Process& process, pid_t tid, const Registers& call);
bool must_watch_held_proxies(const Process& process, const Thread& thread, const Registers& call);
Task watch_held_proxies(Syscall& call);  // And then has the call made again.
Task duplicate(Syscall& call);
Task open_and_watch(Syscall& call, Task open, int path_index);

// terminal.cc
Task ioctl(Syscall& call);
bool is_on_own_terminal(const Syscall& call);
Task read_own_terminal(Syscall& call);
Task write_own_terminal(Syscall& call);
Task finish_handing_over(Syscall& call, Pgid continued);  // Answers nothing.
Task open(Syscall& call, int path_index);
bool opens_submitted_script(const Syscall& call);  // These three are in submitted_script.cc.
Task lock_script_itself(Syscall& call);
Task open_submitted_script(Syscall& call);
Task prepare_for_session(Syscall& call);  // It may have the call made again.

}  // namespace vproc::native::calls
