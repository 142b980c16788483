#include "app/upgrade/takeover.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <pthread.h>

#include <shared_mutex>
#include <thread>

#include "app/upgrade/supervision.h"
#include "os/net/inheritance.h"

namespace lockstep {
namespace {

FileDescriptor adopt(std::uint32_t number) {
  const auto descriptor = static_cast<int>(number);
  checked(fcntl(descriptor, F_SETFD, FD_CLOEXEC), "cannot take a socket over");
  return FileDescriptor(descriptor);
}

UpgradeMessage await(UpgradeChannel& channel, UpgradeStep step) {
  while (!channel.is_closed()) {
    if (auto message = channel.receive(1s); message && message->step == step) return *message;
  }
  throw std::runtime_error("the running node has called the upgrade off");
}

/// A node starts its threads only once the old one has left the network, when it is too late to
/// find that they are refused. Limits come from several places, so the sure way is to try.
void try_starting(size_t tasks) {
  std::shared_mutex gate;
  std::vector<std::jthread> threads;
  const std::lock_guard closed(gate);
  try {
    while (threads.size() < tasks) threads.emplace_back([&] { const std::shared_lock pass(gate); });
  } catch (const std::system_error&) {
    throw std::runtime_error(
        fmt::format("the limit on tasks leaves room for {} more, and it needs {} beside the "
                    "running node; raise "
                    "that, as with the unit's TasksMax",
                    threads.size(), tasks));
  }
}

}  // namespace

Takeover::Takeover() {
  // NOLINTBEGIN(concurrency-mt-unsafe): there is no other thread yet.
  const char* number = std::getenv(kUpgradeVariable);
  if (number == nullptr) return;
  UpgradeChannel& channel = channel_.emplace(adopt(std::stoi(number)));
  unsetenv(kUpgradeVariable);
  // NOLINTEND(concurrency-mt-unsafe)
  // A program that was started by way of /proc would be listed as "exe".
  pthread_setname_np(pthread_self(), "lockstep");
  const UpgradeMessage list = await(channel, UpgradeStep::kSockets);
  std::vector<LastingSocket> sockets;
  sockets.reserve(list.sockets.size());
  for (const auto& [name, descriptor, history] : list.sockets)
    sockets.push_back({name, adopt(descriptor), adopt(history)});
  inherit(std::move(sockets));
}

Bytes Takeover::await_turn(const std::string& version) {
  if (!channel_ || std::exchange(has_had_turn_, true)) return {};
  // The new program asks this, since the running one may be too old to.
  if (const std::string_view why = why_no_process_outlives(getppid()); !why.empty())
    throw std::runtime_error(std::string(why));
  try_starting(tasks_of(getppid()));
  channel_->send({.step = UpgradeStep::kReady, .text = version, .answers = true});
  return await(*channel_, UpgradeStep::kGo).state;
}

void Takeover::note_working() {
  if (channel_ && !std::exchange(is_working_, true)) channel_->send({UpgradeStep::kWorking});
}

void Takeover::note_failure(const std::string& why) const {
  if (channel_) channel_->send({UpgradeStep::kFailed, why});
}

std::optional<Bytes> Takeover::take_last_entries() {
  if (!channel_) return std::nullopt;
  std::optional<UpgradeMessage> message = channel_->receive(0ns);
  if (message && message->step == UpgradeStep::kAlive) channel_->send(*message);
  const bool has_ended = message && message->step == UpgradeStep::kEnded;
  if (has_ended || channel_->is_closed()) note_predecessor_ended();
  if (channel_->is_closed()) {
    channel_.reset();
    drop_inheritance();
  }
  return has_ended ? std::optional(std::move(message->state)) : std::nullopt;
}

}  // namespace lockstep
