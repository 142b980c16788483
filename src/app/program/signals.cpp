#include "app/program/signals.h"

#include <sys/signalfd.h>

#include <csignal>

namespace lockstep {

Signals::Signals() {
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);
  sigset_t wanted{};
  sigemptyset(&wanted);
  for (const int number : {SIGTERM, SIGINT, SIGHUP}) sigaddset(&wanted, number);
  pthread_sigmask(SIG_BLOCK, &wanted, nullptr);
  descriptor_ = FileDescriptor(
      checked(signalfd(-1, &wanted, SFD_NONBLOCK | SFD_CLOEXEC), "cannot watch for signals"));
}

std::optional<int> Signals::next() const {
  signalfd_siginfo signal{};
  if (read(descriptor(), &signal, sizeof signal) != sizeof signal) return std::nullopt;
  return static_cast<int>(signal.ssi_signo);
}

}  // namespace lockstep
