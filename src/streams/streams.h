// One node's share of the cluster's pipes, open files and terminals. It touches no socket, clock or thread.
// docs/internals/streams.md has the protocol.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "streams/attachment.h"
#include "streams/byte_queue.h"
#include "streams/client_streams.h"
#include "streams/descriptors.h"
#include "streams/intake.h"
#include "streams/io.h"
#include "vproc/kernel.h"

namespace vproc {

Notice refusal_of_bytes(int error);  // For a flush or a close that has failed, with no caller to hear of it.

// Construct it after the Kernel, whose watch_holdings hook it sets. Descriptions and calls that are
// still held when it is destroyed may be destroyed later, but not used.
class Streams {
 public:
  Streams(Roster& roster, Timers& timers, Post& post, Barrier& barrier, Kernel& kernel, FileSystem& files);
  ~Streams();

  StreamHooks& hooks();

  // Takes `io` as far as it can go. With a result, `io` is empty again; without, `self` will be woken.
  std::optional<IoResult> poll(Io& io, Vproc& self);
  // Whether an exit now would have to wait for output that was written behind. If so `self` will be woken,
  // and had better wait alive: it can then be moved or killed, as if it were still writing.
  bool holds_up_exit(Vproc& self);
  // For Pproc::finish. A call that a file system keeps in flight for half a second more stops holding its
  // process up, which is then woken. A write that it had begun may still land.
  void lose_patience(const Io& io);

  struct Pipe {
    Stream read_end, write_end;
  };
  // What a pipe holds is charged to `payer`. While that account is full, the pipe has room for PIPE_BUF
  // bytes.
  Pipe make_pipe(JobId job, MemoryAccount::Ptr payer = nullptr);
  // Reads as `text`: a here-document. Null if `payer` is full. With no payer, null if the text is long and
  // this node's pipes hold too much already.
  Stream make_text(std::string_view text, MemoryAccount::Ptr payer = nullptr);
  Stream terminal();       // The controlling terminal of its holder's job.
  Stream null(int flags);  // /dev/null. Here and below, `flags` is O_RDONLY, O_WRONLY or O_RDWR.
  // In place of a stdin that `need -o` has taken away. A process that reads it is ended, and its need fails,
  // unless `input` is a pipe of the client's and has nothing more. If `input` may be a list from which a loop
  // has read, and not the command's own, a look for a key is only interrupted.
  Stream withheld_input(const Stream& input, bool is_commands_own = false);
  static bool may_be_list(const Stream& stream);  // False unless it is withheld.
  // A file that is already open on this node, which becomes its home. With O_APPEND it goes to its keeper.
  Stream adopt(const Job& job, std::shared_ptr<File> file, int flags, Provenance provenance = {});
  // Why a process with these descriptors must stay on this node, if it must: see Provenance.
  static std::optional<std::string> obstacle_in(const Descriptors& descriptors);
  static NodeId home_of_pipe(const Stream& stream);     // no_node unless it is a pipe that has not been lost.
  std::vector<NodeId> homes_of_files(JobId job) const;  // Of those that the job's processes here have open.
  // For a shared file that a real program here has opened for appending. If its keeper is this node, it stays
  // so while the job has real programs here.
  void seek_keeper(const Job& job, const LogName& log, std::function<void(bool is_here)> done);
  // The same for a kept frame. This node stays the keeper while the result is held, which is null if it is
  // not.
  void hold_log(Job job, const LogName& log, std::function<void(std::shared_ptr<void>)> done);
  // Whether the cluster may have more than one machine. Only then do logs have keepers.
  bool are_machines_apart() const;
  // Descriptors 0, 1 and 2 for a job's first process. They lead to the client of whichever job uses them.
  Descriptors client_descriptors(const ClientLayout& layout, const Job& job = {});
  static std::optional<Channel> channel_of(const Stream& stream);  // If it is one of the client's own.
  static bool is_clients_stderr(const Stream& stream);             // Or a new opening of that.
  // Ends as a write whose result was `unconfirmed` would have, had it waited.
  Io confirm_output(Channel channel);
  // For an attempt's inherited inputs: see streams/holder/first_reads.h. `poll` heeds that by itself.
  static std::uint64_t input_number(const Stream& stream);
  bool may_take_input(Vproc& self, const Stream& stream);

  // For real programs. The descriptor, in the job's agent, of a stream whose home is this node, or -1.
  int kernel_descriptor(JobId job, const Stream& stream) const;
  // For a regular file whose home has come here since the program started. Empty while it must ask again.
  std::optional<LateLoan> lend_late(JobId job, const Stream& file);
  std::vector<int> kernel_descriptors(JobId job) const;  // Of all the job's streams.
  // Of its pipes that real programs may write to, and that only a settled view can show to have a reader
  // elsewhere.
  std::vector<int> read_ends_in_doubt(JobId job) const;
  // A real program of the job's is about to learn something that may have followed writes to its pipes.
  void owe_inflows(JobId job);
  // Tries to give a pipe whose home is this node such a descriptor.
  void put_in_kernel(JobId job, const Stream& stream, const MakePipe& make);
  // The job's open file, with its home here, that has this kernel descriptor; or null. One description
  // must have one home, or a drain would part its offsets.
  Stream find_file(JobId job, int descriptor, int flags);
  // A real program here has locked the description of `file`, whose home is this node.
  void note_lock(const Stream& file);
  // For Pproc::finish, once it has closed its descriptors. True while a file that was locked is being closed,
  // and `self` will then be woken. A real program answers for all that its job has closed here.
  bool unlocks_hold_up_exit(Vproc& self);
  // An end of a kernel pipe, which must not block. Both ends have one home: `same_pipe` is a kernel
  // descriptor that it has, or -1 if there is none yet.
  Stream adopt_pipe(JobId job, std::shared_ptr<File> end, Direction side, int same_pipe);
  std::optional<ClientsOutput> offered_output(JobId job,
                                              const Stream& stream) const;  // See Attachment::offer.
  // Call before a real program starts. If false, call again in a moment: a file that it alone is
  // to write may be on its way here.
  bool fetch_own_files(std::span<const Stream> streams, bool is_frame);
  // Call before a real program starts with `streams`. If false, call again in a moment: they were read ahead.
  bool prepare_for_program(JobId job, std::span<const Stream> streams);
  // Output that a real program has written behind, and its debt. It is taken with or without credit. 0 unless
  // `stream` is a pipe or leads to the client. `is_shared` if other programs here may come to know of it
  // unseen.
  Debt write_behind(JobId job, Pid writer, const Stream& stream, streams::WrittenBytes data, bool is_shared);
  void note_writer(JobId job, Pid writer, const Stream& stream);  // First, for each that may have written it.
  // Asks the home whether the stream has a reader and room just now. The answer brings credit_for_programs.
  void check_output(JobId job, const Stream& stream, std::function<void(bool is_usable)> done);
  // Real programs may have read a file of StreamHooks::watch_offsets. That adds to debt_of_programs.
  void note_unseen_read(JobId job, int descriptor);
  // Output of a program that is not known, and so cannot be told of an error. The job waits for it.
  void write_stray(JobId job, Stream stream, std::string data, std::function<void()> done);
  void describe(JobId job, Stream file, const FileCallback<OpenFileStatus>& done);  // For no process.
  void note_becoming_shell(Vproc& program);                                         // Just before it does.
  // The place of the last shared output in the job's backlog, or 0. Its host must hold back whatever follows.
  Debt debt_of_programs(JobId job) const;
  // How much more may be written behind now. From the first such question on, each answer on that stream
  // brings credit that lasts 50 ms: with none, make an Io::await or an ordinary write.
  std::uint32_t credit_for_programs(JobId job, const Stream& stream);
  bool is_credit_exact(const Stream& stream) const;  // See Credit.
  // Null if `stream` is no pipe's read end, or is in use just now.
  std::shared_ptr<Intake> take_ahead(JobId job, const Stream& stream, Intake::Reach reach,
                                     Intake::Hooks hooks);
  // The S_IFMT bits: a pipe or a client's stream is S_IFIFO, a terminal S_IFCHR.
  std::uint32_t type_of(const Stream& stream) const;
  // The path by which a file or FIFO was opened, if that is known.
  static std::string_view path_of(const Stream& stream);
  static void note_jobs_log(
      const Stream& stream);  // The opening that a detached job was given for its output.
  static bool may_be_jobs_log(const Stream& stream);
  static bool is_jobs_own(const Stream& stream);  // It is what `vp run` gave the job's first process.
  // The same for both ends of a pipe on every node, and most unlikely to be another's. 0 if it is no pipe.
  static std::uint64_t pipe_number(const Stream& stream);
  // That, or such a number for an opening of a file.
  static std::uint64_t opening_number(const Stream& stream);
  // Whether the home of a file or FIFO is on this machine.
  bool is_on_this_machine(const Stream& stream) const;
  // The node that has the open file, as far as is known here. no_node for any other stream, or one that is
  // lost.
  static NodeId home_of_file(const Stream& stream);

  // What other nodes have done to a stream between two results of Io::mark. It is not 0 if they have read,
  // and counts the bytes that they have written to a file.
  struct UseBetween {
    std::uint64_t by_dead = 0;
    std::uint64_t by_all = 0;  // This node too.
    bool is_blind = false;     // A real program has been lent its kernel descriptor, and may have done more.
    bool is_shared = false;    // Not all of it was the doing of the process `family` and its descendants.
  };
  UseBetween use_between(std::string_view earlier, std::string_view later, std::uint32_t family) const;

  // Images. Saving changes nothing, and the saved objects must be kept until the copy has landed. A call
  // must not be holding its process up. Damage shows as `!image.ok()`.
  void save(Writer& image, const Stream& stream) const;
  void save(Writer& image, const Descriptors& descriptors) const;
  void save(Writer& image, const Io& io) const;
  Stream restore_stream(Reader& image);
  Descriptors restore_descriptors(Reader& image);
  Io restore_io(Reader& image);

  // Carries the job's streams to and from its client. Attach before the job's leader first runs. `send` is
  // given one frame for all that a turn has brought, and must deliver frames in order.
  std::unique_ptr<Attachment> attach(JobId job, std::function<void(std::string frame)> send,
                                     Attaching attaching);
  // Call from KernelHooks::leader_exited. Hangs up the terminal's foreground group.
  void leader_exited(const LeaderExit& exit);
  void first_group_stops(JobId job, int signal);  // Call from the hook of that name. Tells the client.

  // For a drain: starts moving away each stream whose home is here and that no process here holds. It goes
  // to one of its holders, or else to `choose()`. May be called again and again.
  void evacuate(const std::function<NodeId()>& choose);
  // Describes every stream that stopping this node would harm.
  std::vector<std::string> homes_here() const;
  // The size of every table, by name. All reach 0 some time after the last job has ended.
  std::map<std::string, std::size_t> census() const;

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace vproc
