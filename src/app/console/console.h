#pragma once

// A running node's side of the operator's commands. It keeps the decisions and the host's memory in
// the state folder. Without a usable folder it warns and keeps trying, and the node still obeys
// what it hears from others. A file of decisions that it cannot read is never replaced.

#include <bitset>

#include "app/config/config.h"
#include "app/console/local_socket.h"
#include "app/console/state_file.h"
#include "app/keys/checked_log.h"
#include "core/host/host.h"
#include "core/host/reception.h"

namespace lockstep {

class Console {
 public:
  /// What only the program around the node can do.
  struct Hooks {
    std::function<void(Reply)> reload;
    std::function<void(Reply)> drain;
    std::function<void(const std::filesystem::path&, Reply)> upgrade;
    std::function<void(ByteView)> restore_receivers;
    std::function<std::optional<Bytes>()> take_unsaved_receivers;
    std::function<void(ByteView)> restore_senders;
    std::function<std::optional<Bytes>()> take_unsaved_senders;
  };

  Console(const Config& config, Host& host, HelperThreads& helpers, EventSink& events, Hooks hooks,
          CheckedLog checked = {});
  ~Console();
  Console(const Console&) = delete;
  Console& operator=(const Console&) = delete;

  /// Call it a few times a second, on the node's thread. It never blocks.
  void serve(LocalTime now);
  /// Call it on every turn, since votes wait for the disk. It never blocks.
  void store_decisions(LocalTime now);
  [[nodiscard]] LocalTime next_wake(LocalTime now) const;
  /// Whether nothing is at work in the folder, and no decision waits for another try.
  [[nodiscard]] bool is_at_rest() const;
  /// Whether the folder cannot be used, or the last write to it has failed.
  [[nodiscard]] bool fails_to_store() const;
  /// While it is at rest: frees the folder for another process. Call nothing else afterwards.
  void leave_folder() { listener_.reset(); }

  /// Hands in the revocations and rights that the node's file names. `reply` is told what was
  /// refused and why, which it has logged too.
  void take_signed_files(
      LocalTime now, const Config& config,
      std::function<void(const std::string&)> reply = [](const std::string&) {});

 private:
  /// By Control::Store.
  using StoreSet = std::bitset<Control::kStores.size()>;

  struct OpenedFolder {
    /// Null if the folder is unusable, and nothing if the present one still serves.
    std::optional<std::unique_ptr<LocalListener>> listener;
    /// Those that were looked for.
    std::array<std::optional<StateFile::Found>, Control::kStores.size()> decisions;
    std::optional<LogMark> mark;
    /// What failed, and what follows from that.
    std::string problem;
  };

  /// These two may block, and any thread may call them.
  [[nodiscard]] OpenedFolder read_decisions(StoreSet stores) const;
  [[nodiscard]] OpenedFolder open_folder() const;
  void take_up(LocalTime now, OpenedFolder folder);
  /// Opens the folder again whenever commands cannot find the socket in it.
  void watch_folder(LocalTime now);
  void handle(LocalTime now, const NodeCommand& command, const Reply& reply);
  void save(LocalTime now);
  void leave_mark();
  void warn(const std::exception& error, std::string_view consequence);

  std::filesystem::path state_dir_;
  std::filesystem::path key_file_;
  PublicKey authority_;
  HelperThreads& helpers_;
  /// By Control::Store.
  std::array<StateFile, Control::kStores.size()> decision_files_;
  /// Those that may hold what this node does not know.
  StoreSet unread_ = StoreSet().set();
  bool has_log_file_ = false;
  const CheckedLog checked_log_;
  /// The last that was left beside the key.
  std::optional<LogMark> mark_;
  std::future<void> marking_;
  StateFile memory_file_;
  StateFile clocks_file_;
  StateFile receivers_file_;
  StateFile senders_file_;
  std::string boot_id_;
  LocalTime save_clocks_at_;
  Host& host_;
  EventSink& events_;
  Hooks hooks_;
  Control& control_;
  std::unique_ptr<LocalListener> listener_;
  /// The last one told, so that it is told once.
  std::string problem_;
  /// Gives nothing if the listener is still in its place.
  std::future<std::optional<OpenedFolder>> look_;
  LocalTime next_look_ = kLongAgo;
  /// Of use only at the start, but a disk that hangs keeps them for longer.
  std::future<Bytes> read_memory_;
  std::future<Bytes> read_clocks_;
  std::future<Bytes> read_receivers_;
  std::future<Bytes> read_senders_;
};

}  // namespace lockstep
