// nfs-like FOLDER: mounts over FOLDER one machine's view of it, with the caching of an NFS client.
//
// What is written stays on this machine until the file is closed, synced or unlocked. What was read is
// trusted until the file is opened again, and the size of an open file for a second. Sockets and FIFOs join
// only the processes of one mount. `flock` reaches the other mounts, and record locks do not
// (local_lock=posix). SIGSTOP stalls the mount, as when the server of a hard mount is away. It prints
// "mounted" when it is ready.
#define FUSE_USE_VERSION 35
#include <dirent.h>
#include <fcntl.h>
#include <fuse.h>
#include <sys/file.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdio>
#include <cstring>
#include <map>
#include <mutex>
#include <string>
#include <vector>

namespace {

constexpr std::size_t most_unflushed_bytes = 32 << 20;  // Of one file.

int server = -1;  // The folder that lies under the mount.

const char* relative(const char* path) { return path[1] == '\0' ? "." : path + 1; }
int outcome(long result) { return result < 0 ? -errno : 0; }
int descriptor(const fuse_file_info* file) { return static_cast<int>(file->fh); }

ino_t inode_of(int fd) {
  struct stat status {};
  fstat(fd, &status);
  return status.st_ino;
}

// The writes that this machine has accepted and the server has not seen.
class WriteCache {
 public:
  int add(int fd, off_t offset, std::string data) {
    const std::lock_guard guard(mutex_);
    const ino_t inode = inode_of(fd);
    File& file = files_[inode];
    if (file.fd < 0) file.fd = dup(fd);
    file.bytes += data.size();
    file.end = std::max<off_t>(file.end, offset + std::ssize(data));
    file.writes.emplace_back(offset, std::move(data));
    return file.bytes > most_unflushed_bytes ? send(inode) : 0;
  }

  int flush(ino_t inode) {
    const std::lock_guard guard(mutex_);
    return send(inode);
  }

  // `look` fills `status` from the server, and no flush comes between that and the correction of its size.
  int stat(struct stat& status, const auto& look) {
    const std::lock_guard guard(mutex_);
    if (look() < 0) return -errno;
    const auto file = files_.find(status.st_ino);
    if (file != files_.end()) status.st_size = std::max(status.st_size, file->second.end);
    return 0;
  }

  int read(int fd, char* buffer, std::size_t size, off_t offset) {
    const std::lock_guard guard(mutex_);
    const ssize_t stored = pread(fd, buffer, size, offset);
    if (stored < 0) return -errno;
    const auto file = files_.find(inode_of(fd));
    if (file == files_.end()) return static_cast<int>(stored);
    const off_t end = std::clamp<off_t>(file->second.end, offset + stored, offset + static_cast<off_t>(size));
    std::memset(buffer + stored, 0, end - offset - stored);
    for (const auto& [at, data] : file->second.writes) {
      const off_t from = std::max(at, offset);
      const off_t to = std::min<off_t>(at + std::ssize(data), end);
      if (from < to) std::memcpy(buffer + (from - offset), data.data() + (from - at), to - from);
    }
    return static_cast<int>(end - offset);
  }

 private:
  struct File {
    int fd = -1;
    std::vector<std::pair<off_t, std::string>> writes;
    std::size_t bytes = 0;
    off_t end = 0;
  };

  int send(ino_t inode) {
    const auto entry = files_.extract(inode);
    if (entry.empty()) return 0;
    int error = 0;
    for (const auto& [offset, data] : entry.mapped().writes) {
      if (pwrite(entry.mapped().fd, data.data(), data.size(), offset) != std::ssize(data)) error = -EIO;
    }
    close(entry.mapped().fd);
    return error;
  }

  std::mutex mutex_;
  std::map<ino_t, File> files_;
};

WriteCache cache;

int get_status(const char* path, struct stat* status, fuse_file_info* file) {
  return cache.stat(*status, [&] {
    if (file != nullptr) return fstat(descriptor(file), status);
    return fstatat(server, relative(path), status, AT_SYMLINK_NOFOLLOW);
  });
}

// NFS sends a file's writes before any change to its attributes.
void flush_named(const char* path, fuse_file_info* file) {
  struct stat status {};
  if (get_status(path, &status, file) == 0) cache.flush(status.st_ino);
}

int give_to_caller(const char* path, long made) {
  if (made < 0) return -errno;
  const fuse_context& caller = *fuse_get_context();
  return outcome(fchownat(server, relative(path), caller.uid, caller.gid, AT_SYMLINK_NOFOLLOW));
}

// The kernel of this machine decides where an append goes, as with NFS.
int open_with(const char* path, int flags, mode_t mode, fuse_file_info* file) {
  if ((flags & O_TRUNC) != 0) flush_named(path, nullptr);
  const int fd = openat(server, relative(path), flags & ~(O_APPEND | O_DIRECT), mode);
  if (fd < 0) return -errno;
  file->fh = fd;
  file->noflush = (flags & O_ACCMODE) == O_RDONLY ? 1 : 0;
  return 0;
}

int create(const char* path, mode_t mode, fuse_file_info* file) {
  const int error = open_with(path, file->flags | O_EXCL, mode, file);
  if (error == -EEXIST && (file->flags & O_EXCL) == 0) return open_with(path, file->flags, mode, file);
  return error != 0 ? error : give_to_caller(path, 0);
}

int resize(const char* path, off_t size, fuse_file_info* file) {
  flush_named(path, file);
  if (file != nullptr) return outcome(ftruncate(descriptor(file), size));
  const int fd = openat(server, relative(path), O_WRONLY);
  if (fd < 0) return -errno;
  const int error = outcome(ftruncate(fd, size));
  close(fd);
  return error;
}

int list(const char* path, void* names, fuse_fill_dir_t add, off_t, fuse_file_info*, fuse_readdir_flags) {
  const int fd = openat(server, relative(path), O_RDONLY | O_DIRECTORY);
  if (fd < 0) return -errno;
  DIR* folder = fdopendir(fd);
  while (const dirent* entry = readdir(folder)) {
    struct stat status {};
    status.st_ino = entry->d_ino;
    status.st_mode = DTTOIF(entry->d_type);
    add(names, entry->d_name, &status, 0, {});
  }
  closedir(folder);
  return 0;
}

int flush(const char*, fuse_file_info* file) { return cache.flush(inode_of(descriptor(file))); }

void* configure(fuse_conn_info* connection, fuse_config* config) {
  connection->want &= ~(FUSE_CAP_AUTO_INVAL_DATA | FUSE_CAP_READDIRPLUS | FUSE_CAP_READDIRPLUS_AUTO);
  config->use_ino = 1;
  config->entry_timeout = 0;  // So every open learns the size.
  config->negative_timeout = 0;
  config->attr_timeout = 1;
  std::puts("mounted");
  std::fflush(stdout);
  return nullptr;
}

void add_calls_on_names(fuse_operations& calls) {
  calls.getattr = get_status;
  calls.readdir = list;
  calls.readlink = [](const char* path, char* target, std::size_t size) {
    const ssize_t length = readlinkat(server, relative(path), target, size - 1);
    if (length >= 0) target[length] = '\0';
    return outcome(length);
  };
  calls.mknod = [](const char* path, mode_t mode, dev_t device) {
    return give_to_caller(path, mknodat(server, relative(path), mode, device));
  };
  calls.mkdir = [](const char* path, mode_t mode) {
    return give_to_caller(path, mkdirat(server, relative(path), mode));
  };
  calls.symlink = [](const char* target, const char* path) {
    return give_to_caller(path, symlinkat(target, server, relative(path)));
  };
  calls.unlink = [](const char* path) { return outcome(unlinkat(server, relative(path), 0)); };
  calls.rmdir = [](const char* path) { return outcome(unlinkat(server, relative(path), AT_REMOVEDIR)); };
  calls.rename = [](const char* from, const char* to, unsigned flags) {
    return outcome(renameat2(server, relative(from), server, relative(to), flags));
  };
  calls.link = [](const char* from, const char* to) {
    return outcome(linkat(server, relative(from), server, relative(to), 0));
  };
  calls.chmod = [](const char* path, mode_t mode, fuse_file_info* file) {
    flush_named(path, file);
    return outcome(fchmodat(server, relative(path), mode, 0));
  };
  calls.chown = [](const char* path, uid_t user, gid_t group, fuse_file_info* file) {
    flush_named(path, file);
    return outcome(fchownat(server, relative(path), user, group, AT_SYMLINK_NOFOLLOW));
  };
  calls.utimens = [](const char* path, const timespec times[2], fuse_file_info* file) {
    flush_named(path, file);
    return outcome(utimensat(server, relative(path), times, AT_SYMLINK_NOFOLLOW));
  };
  calls.statfs = [](const char*, struct statvfs* status) { return outcome(fstatvfs(server, status)); };
}

void add_calls_on_files(fuse_operations& calls) {
  calls.create = create;
  calls.truncate = resize;
  calls.flush = flush;
  calls.open = [](const char* path, fuse_file_info* file) { return open_with(path, file->flags, 0, file); };
  calls.read = [](const char*, char* buffer, std::size_t size, off_t offset, fuse_file_info* file) {
    return cache.read(descriptor(file), buffer, size, offset);
  };
  calls.write = [](const char* path, const char* data, std::size_t size, off_t offset, fuse_file_info* file) {
    int error = cache.add(descriptor(file), offset, {data, size});
    if (error == 0 && (file->writepage != 0 || (file->flags & O_DSYNC) != 0)) error = flush(path, file);
    return error != 0 ? error : static_cast<int>(size);
  };
  calls.fsync = [](const char* path, int, fuse_file_info* file) { return flush(path, file); };
  calls.flock = [](const char* path, fuse_file_info* file, int how) {
    flush(path, file);
    return outcome(flock(descriptor(file), how));
  };
  calls.release = [](const char* path, fuse_file_info* file) {
    if ((file->flags & O_ACCMODE) != O_RDONLY) flush(path, file);
    return outcome(close(descriptor(file)));
  };
}

}  // namespace

int main(int count, char** words) {
  if (count == 2) server = open(words[1], O_RDONLY | O_DIRECTORY);
  if (server < 0) {
    std::fputs("usage: nfs-like FOLDER\n", stderr);
    return 2;
  }
  umask(0);
  fuse_operations calls{};
  calls.init = configure;
  add_calls_on_names(calls);
  add_calls_on_files(calls);
  char foreground[] = "-f";
  char options[] = "-oallow_other,default_permissions,max_threads=64,max_idle_threads=64";
  char* arguments[] = {words[0], foreground, options, words[1]};
  return fuse_main(std::size(arguments), arguments, &calls, nullptr);
}
