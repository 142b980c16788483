#include "app/console/console.h"

#include <fmt/format.h>

#include <algorithm>

#include "app/console/advice.h"
#include "app/keys/mark_file.h"
#include "app/keys/stored_decisions.h"
#include "core/base/codec.h"
#include "core/source/source_lease.h"
#include "os/net/os_clock.h"

namespace lockstep {
namespace {

/// An estimate that nothing has checked is good for about twice as long.
constexpr Duration kSaveClocksEvery = 8s;
constexpr Duration kLookEvery = 1s;
constexpr Duration kLookAtWrite = 5ms;
constexpr Duration kLongestFirstLook = 2s;
constexpr auto kLogStore = static_cast<size_t>(Control::Store::kLog);

void take_lease(Host& host, LocalTime now, const std::string& feed, const Reply& reply) {
  std::string taken;
  for (Node* node : host.feeds()) {
    if ((feed.empty() || node->feed() == feed) && node->override_lease(now))
      taken += fmt::format("{}: {}.\n", node->feed(), kLeaseIsOverridden);
  }
  reply(!taken.empty(),
        taken.empty() ? "no such feed here has a source that lacks the lease" : taken);
}

}  // namespace

Console::Console(const Config& config, Host& host, HelperThreads& helpers, EventSink& events,
                 Hooks hooks, CheckedLog checked)
    : state_dir_(config.state_dir),
      key_file_(config.key_file),
      authority_(config.credentials.authority),
      helpers_(helpers),
      decision_files_{
          StateFile(helpers, state_dir_ / kRevocationsFile, FileKind::kControls,
                    "The revocations. `lockstep controls` lists them."),
          StateFile(helpers, state_dir_ / kLogFile, FileKind::kLog,
                    "`lockstep controls` lists what is in force."),
          StateFile(helpers, state_dir_ / "votes", FileKind::kVotes,
                    "Secret: this server's voting key and votes. Never put back an older copy.")},
      checked_log_(std::move(checked)),
      memory_file_(helpers, state_dir_ / "memory", FileKind::kMemory,
                   "The servers and feeds that this node knew. It runs without.",
                   StateFile::Room::kHeld),
      clocks_file_(helpers, state_dir_ / "clocks", FileKind::kMemory,
                   "The feeds' time on this boot of the host. The node runs without."),
      receivers_file_(helpers, state_dir_ / "receivers", FileKind::kMemory,
                      "What this edge's decoders have had. It runs without.",
                      StateFile::Room::kHeld),
      senders_file_(helpers, state_dir_ / "senders", FileKind::kMemory,
                    "The encoders that are connected to this source. It runs without."),
      boot_id_(boot_id()),
      save_clocks_at_(local_now() + kSaveClocksEvery),
      host_(host),
      events_(events),
      hooks_(std::move(hooks)),
      control_(host.control()) {
  control_.handle_date(local_now(), utc_now());
  look_ = helpers_.run([this] { return std::optional(open_folder()); });
  read_memory_ = helpers_.run([this] { return memory_file_.read(); });
  read_clocks_ = helpers_.run([this] { return clocks_file_.read(); });
  read_receivers_ = helpers_.run([this] { return receivers_file_.read(); });
  read_senders_ = helpers_.run([this] { return senders_file_.read(); });
  const auto limit = std::chrono::steady_clock::now() + kLongestFirstLook;
  const auto comes = [limit](const auto& work) {
    return work.wait_until(limit) == std::future_status::ready;
  };
  if (comes(look_)) {
    take_up(local_now(), look_.get().value_or(OpenedFolder{}));
  } else {
    take_up(local_now(), {.problem = fmt::format(
                              "the disk of {} does not answer; until it does, commands cannot "
                              "reach this node, and it stores no revocations",
                              state_dir_.string())});
  }
  try {
    if (comes(read_memory_)) host.restore_memory(read_memory_.get());
  } catch (const std::runtime_error& error) {
    warn(error, "the node starts from its `join` addresses alone");
  }
  try {
    const Bytes saved = comes(read_clocks_) ? read_clocks_.get() : Bytes{};
    Reader reader(saved);
    if (!boot_id_.empty() && reader.take<std::string>() == boot_id_)
      host.restore_clocks(local_now(), utc_now(), reader.rest());
  } catch (const std::runtime_error& error) {
    warn(error, "the node measures the time afresh");
  }
  try {
    if (comes(read_receivers_)) hooks_.restore_receivers(read_receivers_.get());
  } catch (const std::runtime_error& error) {
    warn(error, "outputs start as if their decoders had had nothing");
  }
  try {
    if (comes(read_senders_)) hooks_.restore_senders(read_senders_.get());
  } catch (const std::runtime_error& error) {
    warn(error, "an SRT encoder may take five seconds to call again");
  }
}

Console::~Console() {
  if (look_.valid()) look_.wait();
  if (marking_.valid()) marking_.wait();
  if (read_memory_.valid()) read_memory_.wait();
  if (read_clocks_.valid()) read_clocks_.wait();
  if (read_receivers_.valid()) read_receivers_.wait();
  if (read_senders_.valid()) read_senders_.wait();
  for (StateFile& file : decision_files_) file.wait();
  memory_file_.wait();
  clocks_file_.wait();
  receivers_file_.wait();
  senders_file_.wait();
  save_clocks_at_ = kLongAgo;
  save(local_now());
}

Console::OpenedFolder Console::read_decisions(StoreSet stores) const {
  OpenedFolder folder;
  for (size_t store = 0; store < stores.size(); ++store) {
    if (!stores[store]) continue;
    const auto& found = folder.decisions.at(store).emplace(decision_files_.at(store).recover());
    if (!found.content) {
      folder.problem = found.problem +
                       "; until it can be read or is moved away, this node does not replace it, "
                       "and takes no part in decisions";
    } else if (folder.problem.empty() && !found.problem.empty()) {
      folder.problem = found.problem + "; what it held will be learned again from other nodes";
    }
  }
  // Votes mean nothing without the log that they were given on.
  auto& [revocations, log, votes] = folder.decisions;
  if (log && !log->content) votes.emplace();
  if (log && log->content) checked_log_.add_to(*log->content);
  return folder;
}

Console::OpenedFolder Console::open_folder() const {
  OpenedFolder folder = read_decisions(StoreSet().set());
  folder.mark = mark_beside(key_file_, authority_);
  try {
    folder.listener = std::make_unique<LocalListener>(state_dir_);
  } catch (const std::runtime_error& error) {
    folder.listener = nullptr;
    folder.problem = fmt::format(
        "{}; until that is mended or state_dir is changed, commands cannot reach this node, and it "
        "stores no revocations",
        error.what());
  }
  return folder;
}

void Console::take_up(LocalTime now, OpenedFolder folder) {
  if (folder.listener) listener_ = *std::move(folder.listener);
  if (const auto& log = folder.decisions.at(kLogStore)) {
    has_log_file_ = log->exists;
    // What a damaged log held is unknown, so it may have confirmed something.
    if (log->content && !log->problem.empty()) control_.note_mark({});
  }
  if (folder.mark) control_.note_mark(*folder.mark);
  Control::Stored stored;
  for (size_t store = 0; store < stored.size(); ++store) {
    std::optional<StateFile::Found>& found = folder.decisions.at(store);
    if (!found) continue;
    unread_[store] = !found->content;
    stored.at(store) = std::move(found->content).value_or(Bytes{});
  }
  const Unread unread = unread_[kLogStore] && has_log_file_ ? Unread::kLog : Unread::kSomething;
  control_.note_unread(unread_.any() ? unread : Unread::kNothing);
  control_.restore(now, std::move(stored));
  if (std::exchange(problem_, folder.problem) == folder.problem) return;
  if (problem_.empty()) {
    events_.report({.name = "state_usable", .message = state_dir_.string() + " can be used again"});
  } else {
    events_.report({Severity::kWarning, "state_unusable", problem_});
  }
}

void Console::watch_folder(LocalTime now) {
  if (is_done(look_)) {
    if (std::optional<OpenedFolder> folder = look_.get()) take_up(now, *std::move(folder));
  }
  if (look_.valid() || now < next_look_) return;
  next_look_ = now + kLookEvery;
  look_ = helpers_.run(
      [this, listener = listener_.get(), unread = unread_]() -> std::optional<OpenedFolder> {
        if (listener == nullptr) return open_folder();
        // One that is lost must first let go of the folder's lock.
        if (!listener->can_be_found()) return OpenedFolder{.listener = nullptr};
        return unread.any() ? std::optional(read_decisions(unread)) : std::nullopt;
      });
}

void Console::serve(LocalTime now) {
  watch_folder(now);
  if (!listener_) return;
  listener_->serve([&](const NodeCommand& request, const Reply& reply) {
    try {
      handle(now, request, reply);
    } catch (const std::runtime_error& error) {
      reply(false, error.what());
    }
  });
  save(now);
  leave_mark();
}

void Console::leave_mark() {
  if (marking_.valid() && !is_done(marking_)) return;
  const std::optional<LogMark> mark = control_.mark();
  if (mark && std::exchange(mark_, mark) != mark)
    marking_ = helpers_.run([this, mark] { leave_mark_beside(key_file_, authority_, *mark); });
}

void Console::take_signed_files(LocalTime now, const Config& config,
                                std::function<void(const std::string&)> reply) {
  std::string refusals;
  for (const ControlRecord& revocation : config.revocations) {
    try {
      control_.issue(now, revocation);
    } catch (const std::runtime_error& error) {
      const std::string message =
          fmt::format("one of the file's revocations was refused: {}", error.what());
      events_.report({Severity::kError, "control_refused", message});
      refusals += message + '\n';
    }
  }
  control_.note_admitted(config.servers, config.revocations);
  control_.file(now, config.rights,
                [refusals, reply = std::move(reply)](const std::string& refusal) {
                  reply(refusal.empty() ? refusals : refusals + refusal + '\n');
                });
}

void Console::handle(LocalTime now, const NodeCommand& command, const Reply& reply) {
  switch (command.verb) {
    case Verb::kDesk:
      control_.serve(now, command.request, [this, reply](LocalTime /*at*/, DeskAnswer answer) {
        for (const StateFile& file : decision_files_) {
          if (answer.outcome.kind == Outcome::Kind::kDone || file.trouble().empty()) continue;
          answer.outcome.reason += ". This node's disk fails: " + file.trouble();
          break;
        }
        reply(true, text_of(encode_body(answer)));
      });
      return;
    case Verb::kAdvise:
      reply(true, advice_on(host_, command.request));
      return;
    case Verb::kCheck:
      reply(true, disobedience_to(host_, now, command.request));
      return;
    case Verb::kList:
      reply(true, control_.listing(std::bind_front(&Host::rights_date, &host_, now)));
      return;
    case Verb::kDescribe: {
      Description description = Description::of(host_.status(now, command.request.name));
      description.troubles = host_.troubles(now);
      reply(true, text_of(encode_body(description)));
      return;
    }
    case Verb::kReload:
      hooks_.reload(reply);
      return;
    case Verb::kDrain:
      hooks_.drain(reply);
      return;
    case Verb::kTakeLease:
      return take_lease(host_, now, command.request.name, reply);
    case Verb::kUpgrade:
      hooks_.upgrade(command.request.name, reply);
      return;
  }
  reply(false, "the node's release does not know this command");
}

void Console::store_decisions(LocalTime now) {
  if (!listener_) return;
  for (const Control::Store store : Control::kStores) {
    if (unread_[static_cast<size_t>(store)]) continue;
    StateFile& file = decision_files_.at(static_cast<size_t>(store));
    try {
      file.save_made(now, control_.take_unsaved(store));
    } catch (const std::runtime_error& error) {
      warn(error, "all that the node has learned holds, but is not stored yet");
    }
    control_.note_stored(now, store, file.last_stored());
  }
}

LocalTime Console::next_wake(LocalTime now) const {
  return listener_ && std::ranges::any_of(decision_files_, &StateFile::is_writing)
             ? now + kLookAtWrite
             : kNever;
}

bool Console::is_at_rest() const {
  const std::array others{&memory_file_, &clocks_file_, &receivers_file_, &senders_file_};
  return !look_.valid() && !control_.is_revising() &&
         std::ranges::all_of(decision_files_, &StateFile::is_stored) &&
         std::ranges::none_of(others, &StateFile::is_writing);
}

bool Console::fails_to_store() const {
  const auto fails = [](const StateFile* file) { return !file->trouble().empty(); };
  return !problem_.empty() ||
         std::ranges::any_of(
             std::array{&memory_file_, &clocks_file_, &receivers_file_, &senders_file_}, fails);
}

void Console::save(LocalTime now) {
  if (!listener_) return;
  store_decisions(now);
  try {
    memory_file_.save(now, host_.take_unsaved_memory());
    host_.note_memory_stored(memory_file_.last_stored());
    receivers_file_.save(now, hooks_.take_unsaved_receivers());
    senders_file_.save(now, hooks_.take_unsaved_senders());
    std::optional<Bytes> clocks;
    if (now >= save_clocks_at_) {
      save_clocks_at_ = now + kSaveClocksEvery;
      clocks = encode(boot_id_);
      std::ranges::copy(host_.save_clocks(local_now(), utc_now()), std::back_inserter(*clocks));
    }
    clocks_file_.save(now, std::move(clocks));
  } catch (const std::runtime_error& error) {
    warn(error, "all that the node has learned holds, but is not stored yet");
  }
}

void Console::warn(const std::exception& error, std::string_view consequence) {
  events_.report(
      {Severity::kWarning, "state_unusable", fmt::format("{}; {}", error.what(), consequence)});
}

}  // namespace lockstep
