// All that an operator sees of a running host: each feed's telemetry, the status port and the
// as-run record. Call it from the host's thread. It does its slow work on threads of its own.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>

#include "app/config/status_settings.h"
#include "app/status/snapshot.h"
#include "core/base/delivery.h"
#include "core/host/host.h"
#include "core/host/output_states.h"

namespace lockstep {

/// How to ask after one feed's outputs and viewers, ten times a second. Either may be left empty.
struct DestinationReaders {
  std::function<HostStatus()> status;
  std::function<std::vector<OutputDeliveries>()> take_deliveries;
  std::function<void(TakersRights)> set_rights;
};

class Operations {
 public:
  /// Throws if a stated address cannot be bound.
  Operations(const StatusSettings& settings, const std::filesystem::path& state_dir, Host& host,
             EventSink& events);
  /// Waits until the record is on disk.
  ~Operations();
  Operations(const Operations&) = delete;
  Operations& operator=(const Operations&) = delete;

  // As the Platform's calls of these names. The readers are used until feed_closing() returns,
  // but `take_deliveries` for as long as a receiver holds frames. It lists no output once they have
  // gone.
  void feed_opened(LocalTime now, Node& node, DestinationReaders destinations);
  void feed_closing(LocalTime now, Node& node);

  /// For the host's check-ins.
  void note_output_states(OutputStates output_states);

  /// Call it on every turn of the loop, and send the host's datagrams afterwards.
  void advance(LocalTime now);
  [[nodiscard]] LocalTime next_wake(LocalTime now) const;
  /// Closes the record and tells the sources that this host stops on purpose. Send the host's
  /// datagrams once more afterwards.
  void stop(LocalTime now);
  /// Instead of advance(), once the host has been handed over. It hears no more news, so its last
  /// snapshots stand for as long as it plays out.
  void note_playing_out(LocalTime now);
  /// After stop(): an edge's entries that no source has said it has stored.
  [[nodiscard]] Bytes unconfirmed_entries() const;
  /// Delivers those of the process that this one has taken over from.
  void send_on(LocalTime now, ByteView unconfirmed);

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace lockstep
