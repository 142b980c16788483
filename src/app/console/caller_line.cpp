#include "app/console/caller_line.h"

#include <sys/socket.h>

#include <array>
#include <cstdlib>

namespace lockstep {

CallerLine::CallerLine() {
  std::array<int, 2> ends{};
  checked(socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()), "socketpair");
  own_ = FileDescriptor(ends[0]);
  commands_ = FileDescriptor(ends[1]);
}

void CallerLine::answer_by(const std::function<bool()>& is_awaited) const {
  if (char question = 0; recv(own_.get(), &question, 1, MSG_DONTWAIT) == 1)
    send(own_.get(), is_awaited() ? "+" : "-", 1, MSG_DONTWAIT | MSG_NOSIGNAL);
}

bool is_this_command_awaited() {
  if (std::getenv(CallerLine::kVariable) == nullptr) return true;
  char answer = 0;
  return send(STDIN_FILENO, "?", 1, MSG_NOSIGNAL) == 1 &&
         TEMP_FAILURE_RETRY(recv(STDIN_FILENO, &answer, 1, 0)) == 1 && answer == '+';
}

}  // namespace lockstep
