#include "os/net/inheritance.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <algorithm>
#include <map>
#include <mutex>

namespace lockstep {
namespace {

struct Listed {
  std::string name;
  /// Tells whether the descriptor's number has since been given to something else.
  ino_t inode = 0;
  FileDescriptor history;
};

struct Sockets {
  std::mutex mutex;
  /// By descriptor.
  std::map<int, Listed> listed;
  std::vector<LastingSocket> inherited;
  std::vector<LastingSocket> handed_over;
  std::atomic<bool> is_history_wanted = false;
  std::shared_ptr<std::atomic<bool>> is_predecessor_running =
      std::make_shared<std::atomic<bool>>(false);
};

Sockets& sockets() {
  static Sockets all;
  return all;
}

/// 0 unless it is a socket or a pipe.
ino_t inode_of(int descriptor) {
  struct stat about{};
  if (fstat(descriptor, &about) != 0) return 0;
  return S_ISSOCK(about.st_mode) || S_ISFIFO(about.st_mode) ? about.st_ino : 0;
}

FileDescriptor copy_of(int descriptor) {
  return FileDescriptor(fcntl(descriptor, F_DUPFD_CLOEXEC, 0));
}

void end_histories(Sockets& all) {
  all.is_history_wanted = false;
  for (auto& [descriptor, listed] : all.listed) listed.history = {};
}

}  // namespace

LastingSocket take_inherited(const std::string& name) {
  const std::scoped_lock lock(sockets().mutex);
  std::vector<LastingSocket>& all = sockets().inherited;
  const auto found = std::ranges::find(all, name, &LastingSocket::name);
  if (found == all.end()) return {};
  LastingSocket taken = std::move(*found);
  all.erase(found);
  return taken;
}

bool has_inherited(const std::string& name) {
  const std::scoped_lock lock(sockets().mutex);
  return std::ranges::count(sockets().inherited, name, &LastingSocket::name) > 0;
}

void make_lasting(const std::string& name, int socket, const FileDescriptor& history) {
  const std::scoped_lock lock(sockets().mutex);
  sockets().listed[socket] = {name, inode_of(socket), copy_of(history.get())};
}

bool is_history_wanted() { return sockets().is_history_wanted; }

void add_to_history(int socket, ByteView bytes) {
  const std::scoped_lock lock(sockets().mutex);
  const auto found = sockets().listed.find(socket);
  // A history that ends early is a loss of input, which the next program finds like any other.
  if (found != sockets().listed.end())
    std::ignore = write(found->second.history.get(), bytes.data(), bytes.size());
}

Bytes read_history(const FileDescriptor& history) {
  struct stat about{};
  if (fstat(history.get(), &about) != 0) return {};
  Bytes bytes(about.st_size);
  bytes.resize(std::max<ssize_t>(pread(history.get(), bytes.data(), bytes.size(), 0), 0));
  return bytes;
}

std::shared_ptr<const std::atomic<bool>> is_predecessor_running() {
  return sockets().is_predecessor_running;
}

const std::vector<LastingSocket>& begin_handover() {
  const std::scoped_lock lock(sockets().mutex);
  for (auto& [descriptor, listed] : sockets().listed) {
    FileDescriptor copy = copy_of(descriptor);
    if (!copy && errno != EBADF) checked(-1, "cannot hand a socket over");
    if (inode_of(copy.get()) != listed.inode) continue;
    FileDescriptor history(
        checked(memfd_create("history", MFD_CLOEXEC), "cannot hand a socket over"));
    listed.history = copy_of(history.get());
    sockets().handed_over.push_back({listed.name, std::move(copy), std::move(history)});
  }
  return sockets().handed_over;
}

void set_history_wanted(bool is_wanted) { sockets().is_history_wanted = is_wanted; }

void end_handover() {
  const std::scoped_lock lock(sockets().mutex);
  end_histories(sockets());
  sockets().handed_over.clear();
}

void inherit(std::vector<LastingSocket> inherited) {
  const std::scoped_lock lock(sockets().mutex);
  sockets().inherited = std::move(inherited);
  *sockets().is_predecessor_running = true;
  sockets().is_history_wanted = true;
}

void note_predecessor_ended() { *sockets().is_predecessor_running = false; }

void drop_inheritance() {
  const std::scoped_lock lock(sockets().mutex);
  sockets().inherited.clear();
  end_histories(sockets());
}

}  // namespace lockstep
