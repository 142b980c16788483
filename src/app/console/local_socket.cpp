#include "app/console/local_socket.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>
#include <unistd.h>

#include <memory>

namespace lockstep {
namespace {

constexpr const char* kSocketName = "control.sock";
constexpr int kMostCallers = 16;
/// Fits a socket's default buffer, so that one send takes it all.
constexpr size_t kLongestAnswer = 200'000;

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

Reply reply_to(FileDescriptor caller) {
  return [socket = std::make_shared<FileDescriptor>(std::move(caller))](bool succeeded,
                                                                        std::string_view answer) {
    std::string packet =
        fmt::format("{}{}", succeeded ? '+' : '-', answer.substr(0, kLongestAnswer));
    if (answer.size() > kLongestAnswer) packet += "... (cut short)\n";
    send(socket->get(), packet.data(), packet.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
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
    Bytes packet(kLongestAnswer);
    const ssize_t size = recv(caller.get(), packet.data(), packet.size(), 0);
    if (size < 0 && errno == EAGAIN) {
      callers_.push_back(std::move(caller));
    } else if (size > 0) {
      Reply reply = reply_to(std::move(caller));
      const std::optional<NodeCommand> request =
          decode_body<NodeCommand>(ByteView(packet).first(size));
      if (request) {
        handle(*request, std::move(reply));
      } else {
        reply(false, "the node runs another release; use that release's command");
      }
    }
  }
}

std::string ask_node(const std::filesystem::path& state_dir, const NodeCommand& request) {
  const std::string what = "cannot reach the node through " + state_dir.string();
  const FileDescriptor node(checked(socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0), what));
  const timeval patience{.tv_sec = 10};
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
  const Bytes question = encode_body(request);
  checked(send(node.get(), question.data(), question.size(), MSG_NOSIGNAL), what);
  std::string answer(kLongestAnswer + 64, '\0');
  // With a timeout set, Linux fails the call when the process is stopped and continued.
  const ssize_t size = TEMP_FAILURE_RETRY(recv(node.get(), answer.data(), answer.size(), 0));
  if (size <= 0) throw std::runtime_error("the node gave no answer; its log shows what it did");
  answer.resize(size);
  if (answer.front() != '+') throw std::runtime_error(answer.substr(1));
  return answer.substr(1);
}

}  // namespace lockstep
