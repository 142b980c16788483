#include "app/console/local_socket.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>
#include <unistd.h>

#include <memory>

#include "os/net/control_message.h"
#include "os/net/hang_up.h"

namespace lockstep {
namespace {

constexpr const char* kSocketName = "control.sock";
constexpr int kMostCallers = 16;
/// Fits a socket's default buffer, so that one send takes it all.
constexpr size_t kLongestPacket = 100'000;

/// A socket's path may be only 107 bytes long, so it is reached through the open folder.
struct SocketPath {
  explicit SocketPath(const FileDescriptor& folder) {
    fmt::format("/proc/self/fd/{}/{}", folder.get(), kSocketName)
        .copy(static_cast<char*>(address.sun_path), sizeof address.sun_path - 1);
  }
  [[nodiscard]] const sockaddr* get() const { return reinterpret_cast<const sockaddr*>(&address); }

  sockaddr_un address{.sun_family = AF_UNIX};
};

int open_folder(const std::filesystem::path& folder) {
  return open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
}

struct alignas(cmsghdr) RoomForDescriptor : std::array<char, CMSG_SPACE(sizeof(int))> {};

/// What is too long for a packet goes as a file in memory, so that the node never waits for a
/// reader.
ssize_t send_whole(const FileDescriptor& socket, std::string_view bytes, int flags) {
  RoomForDescriptor room{};
  msghdr header{.msg_control = room.data()};
  FileDescriptor file;
  if (bytes.size() > kLongestPacket) {
    file = FileDescriptor(memfd_create("lockstep", MFD_CLOEXEC));
    if (!file || write(file.get(), bytes.data(), bytes.size()) != std::ssize(bytes)) return -1;
    add_control(header, SOL_SOCKET, SCM_RIGHTS, file.get());
    bytes = bytes.substr(0, 1);
  }
  iovec part{const_cast<char*>(bytes.data()), bytes.size()};  // NOLINT(*-const-cast)
  header.msg_iov = &part;
  header.msg_iovlen = 1;
  return sendmsg(socket.get(), &header, flags | MSG_NOSIGNAL);
}

ssize_t receive_whole(const FileDescriptor& socket, std::string& bytes) {
  bytes.resize(kLongestPacket);
  RoomForDescriptor room{};
  iovec part{bytes.data(), bytes.size()};
  msghdr header{
      .msg_iov = &part, .msg_iovlen = 1, .msg_control = room.data(), .msg_controllen = room.size()};
  // With a timeout set, Linux fails the call when the process is stopped and continued.
  ssize_t size = TEMP_FAILURE_RETRY(recvmsg(socket.get(), &header, MSG_CMSG_CLOEXEC));
  if (const cmsghdr* control = size > 0 ? CMSG_FIRSTHDR(&header) : nullptr) {
    int number = -1;
    std::memcpy(&number, CMSG_DATA(control), sizeof number);
    const FileDescriptor file(number);
    bytes.resize(std::clamp<off_t>(lseek(file.get(), 0, SEEK_END), 0, 2 * DecisionLog::kMostBytes));
    size = pread(file.get(), bytes.data(), bytes.size(), 0);
  }
  bytes.resize(std::max<ssize_t>(size, 0));
  return size;
}

Reply reply_to(std::shared_ptr<FileDescriptor> caller) {
  return [socket = std::move(caller)](bool succeeded, std::string_view answer) {
    send_whole(*socket, fmt::format("{}{}", succeeded ? '+' : '-', answer), MSG_DONTWAIT);
  };
}

}  // namespace

LocalListener::LocalListener(const std::filesystem::path& state_dir)
    : path_(state_dir / kSocketName) {
  const std::string what = "cannot use the state folder " + state_dir.string();
  std::error_code ignored;  // Opening the folder gives the better message.
  std::filesystem::create_directories(state_dir.parent_path(), ignored);
  if (mkdir(state_dir.c_str(), S_IRWXU) != 0 && errno != EEXIST) checked(-1, what);
  folder_ = FileDescriptor(checked(open_folder(state_dir), what));
  if (flock(folder_.get(), LOCK_EX | LOCK_NB) != 0) {
    throw std::runtime_error(what + ": another node is using it");
  }
  if (unlinkat(folder_.get(), kSocketName, 0) != 0 && errno != ENOENT) checked(-1, what);
  socket_ = FileDescriptor(
      checked(socket(AF_UNIX, SOCK_SEQPACKET | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), what));
  checked(bind(socket_.get(), SocketPath(folder_).get(), sizeof(sockaddr_un)), what);
  checked(fchmodat(folder_.get(), kSocketName, S_IRUSR | S_IWUSR, 0), what);
  checked(listen(socket_.get(), kMostCallers), what);
}

bool LocalListener::can_be_found() const {
  struct stat found{};
  struct stat own{};
  return stat(path_.c_str(), &found) == 0 && fstatat(folder_.get(), kSocketName, &own, 0) == 0 &&
         found.st_dev == own.st_dev && found.st_ino == own.st_ino;
}

LocalListener::~LocalListener() { unlinkat(folder_.get(), kSocketName, 0); }

void LocalListener::serve(const std::function<void(const NodeCommand&, Reply)>& handle) {
  for (int taken = 0; taken < kMostCallers; ++taken) {
    FileDescriptor caller(accept4(socket_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (!caller) break;
    if (callers_.size() == kMostCallers) callers_.pop_front();
    callers_.push_back(std::move(caller));
  }
  for (size_t left = callers_.size(); left > 0; --left) {
    FileDescriptor caller = std::move(callers_.front());
    callers_.pop_front();
    std::string packet;
    const ssize_t size = receive_whole(caller, packet);
    if (size < 0 && errno == EAGAIN) {
      callers_.push_back(std::move(caller));
    } else if (size > 0) {
      const auto socket = std::make_shared<FileDescriptor>(std::move(caller));
      Reply reply = reply_to(socket);
      std::optional<NodeCommand> request = decode_body<NodeCommand>(bytes_of(packet));
      if (request) {
        request->request.is_awaited = [socket] { return !has_hung_up(socket->get()); };
        handle(*request, std::move(reply));
      } else {
        reply(false, "the node runs another release; use that release's command");
      }
    }
  }
}

std::string ask_node(const std::filesystem::path& state_dir, const NodeCommand& request,
                     std::optional<std::chrono::seconds> limit) {
  const std::string what = "cannot reach the node through " + state_dir.string();
  const FileDescriptor node(checked(socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0), what));
  const auto usual = request.verb == Verb::kUpgrade ? 60s : request.verb == Verb::kDesk ? 15s : 10s;
  const timeval patience{.tv_sec = limit.value_or(usual).count()};
  setsockopt(node.get(), SOL_SOCKET, SO_RCVTIMEO, &patience, sizeof patience);
  setsockopt(node.get(), SOL_SOCKET, SO_SNDTIMEO, &patience, sizeof patience);
  const FileDescriptor folder(open_folder(state_dir));
  if (!folder || connect(node.get(), SocketPath(folder).get(), sizeof(sockaddr_un)) != 0) {
    if (errno == ENOENT || errno == ECONNREFUSED) {
      throw NotRunning("the node is not running here: nothing listens in " + state_dir.string() +
                       (access(state_dir.c_str(), W_OK) != 0 && errno == EROFS
                            ? ", or can, since its disk is read-only"
                            : ""));
    }
    checked(-1, errno == EACCES ? what + " (run this as the node's user)" : what);
  }
  checked(send_whole(node, text_of(encode_body(request)), 0), what);
  std::string answer;
  if (receive_whole(node, answer) <= 0) {
    throw NodeSilence("the node gave no answer, so what it did is unknown; see its log");
  }
  if (answer.front() != '+') throw NodeRefusal(answer.substr(1));
  return answer.substr(1);
}

}  // namespace lockstep
