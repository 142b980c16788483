#pragma once

#include <array>
#include <string>
#include <thread>

#include "core/base/time.h"
#include "os/net/file_descriptor.h"
#include "os/net/socket_address.h"
#include "os/net/test_helpers.h"

namespace lockstep {

inline const Address kAnyLoopbackPort = Address::v4(0x7f000001, 0);

/// For tests: one connection that sends exactly what it is told to.
class TestClient {
 public:
  struct Reply {
    /// 0 if the connection closed first.
    int status = 0;
    std::string head;
    std::string body;
  };

  explicit TestClient(const Address& server) {
    const SocketAddress address(server);
    socket_ =
        FileDescriptor(checked(socket(address.family(), SOCK_STREAM | SOCK_CLOEXEC, 0), "socket"));
    const timeval patience{.tv_sec = 30};
    setsockopt(socket_.get(), SOL_SOCKET, SO_RCVTIMEO, &patience, sizeof patience);
    checked(connect(socket_.get(), address.get(), address.size()), "connect");
  }

  void send(std::string_view text) {
    ::send(socket_.get(), text.data(), text.size(), MSG_NOSIGNAL);
  }
  void stop_sending() { shutdown(socket_.get(), SHUT_WR); }
  void ask(const std::string& target, const std::string& headers = "") {
    send("GET " + target + " HTTP/1.1\r\nHost: test\r\n" + headers + "\r\n");
  }

  Reply get(const std::string& target, const std::string& headers = "") {
    ask(target, headers);
    return reply();
  }

  Reply reply_head() {
    while (input_.find("\r\n\r\n") == std::string::npos) {
      if (!fill()) return {};
    }
    const std::string head = read(input_.find("\r\n\r\n") + 4);
    return {std::stoi(head.substr(9, 3)), head};
  }

  Reply reply() {
    Reply reply = reply_head();
    const size_t length = reply.head.find("Content-Length: ");
    if (length != std::string::npos) reply.body = read(std::stoul(reply.head.substr(length + 16)));
    return reply;
  }

  /// Less only if the connection closes.
  std::string read(size_t size) {
    while (input_.size() < size && fill()) {
    }
    std::string taken = input_.substr(0, size);
    input_.erase(0, size);
    return taken;
  }

  /// Reads on until the server closes. Throws if it does not.
  std::string read_to_end() { return read(std::string::npos); }

  [[nodiscard]] bool has_news() const {
    char byte = 0;
    return !input_.empty() || recv(socket_.get(), &byte, 1, MSG_PEEK | MSG_DONTWAIT) >= 0;
  }

 private:
  bool fill() {
    std::array<char, 65536> buffer;
    const ssize_t size = recv(socket_.get(), buffer.data(), buffer.size(), 0);
    if (size < 0 && errno == EAGAIN) throw std::runtime_error("the server is silent");
    if (size > 0) input_.append(buffer.data(), size);
    return size > 0;
  }

  FileDescriptor socket_;
  std::string input_;
};

}  // namespace lockstep
