#pragma once

// One process: a key, a port, and any number of feeds up to kMaxFeeds.
//
// The host owns what its feeds share: the links, the operator's controls and the stated rates of
// its lines. Each feed is a Node, with a clock, suppliers and a latency of its own, so that trouble
// in one cannot reach another. Sources and edges are told their feeds, and an edge has one open
// only while it has a right to it. A relay opens a feed when it is asked for it, and closes it a
// minute after the last edge has asked anyone below it.

#include <functional>
#include <memory>

#include "core/control/control.h"
#include "core/host/messages.h"
#include "core/node/node.h"

namespace lockstep {

struct AttendanceSheet;
class OutputStates;
class RemoteDesk;
class TwinNotes;

/// The world around a host: the program, or the simulator.
class Platform : public DatagramSink, public EventSink {
 public:
  /// Where an edge's frames of `feed` go, from now until feed_closing().
  virtual FrameOutput& output_for(const std::string& feed) = 0;
  /// While it says no, an edge begins to play no feed, and a source feeds nobody. It is asked many
  /// times a second.
  virtual bool are_outputs_current(LocalTime /*now*/) { return true; }
  /// The time to attach services to the node.
  virtual void feed_opened(LocalTime /*now*/, Node& /*node*/) {}
  /// The node ends when this returns. It is not called when the whole host ends.
  virtual void feed_closing(LocalTime /*now*/, Node& /*node*/) {}

  /// Calls `job` once with each number below `count`, in any order and on any threads. Returns the
  /// time when all have ended.
  virtual LocalTime run_jobs(LocalTime now, size_t count, const std::function<void(size_t)>& job) {
    for (size_t number = 0; number < count; ++number) job(number);
    return now;
  }
  /// Whether read_input() has anything that cannot wait for the node's own next wake.
  [[nodiscard]] virtual bool may_have_input(const Node& /*node*/) const { return true; }
  /// Gives a source's node what its encoder has sent, and returns the time after that. It is the
  /// only call that a job makes, so it may write nothing but that feed's state.
  virtual LocalTime read_input(LocalTime now, Node& /*node*/) { return now; }
};

/// A source, relay or edge, with no sockets, clocks, threads or OS randomness.
///
/// Hand it everything that has arrived, then call advance(), send what it gave the platform, and
/// sleep until next_wake() or the next arrival. `now` never goes back.
class Host {
 public:
  /// It has no feed until set_feeds().
  Host(NodeSettings settings, const Credentials& credentials, const SecretSeed& seed,
       Platform& platform, LocalTime now);
  ~Host();
  Host(const Host&) = delete;
  Host& operator=(const Host&) = delete;

  /// The feeds that a source publishes, an edge plays, or a relay carries even unasked. Those that
  /// stay are not disturbed, and keep their first settings. Throws std::invalid_argument, and
  /// changes nothing, if there are too many or a source's key does not cover one.
  void set_feeds(LocalTime now, std::vector<FeedSettings> feeds);
  /// Takes up what take_unsaved_memory() gave before a restart; see memory.h.
  void restore_memory(ByteView saved);
  std::optional<Bytes> take_unsaved_memory();
  /// Contents are numbered from 1, in the order in which they were taken.
  void note_memory_stored(std::uint64_t content);
  /// After the last turn, and before the memory is last stored.
  void note_stop();
  /// Likewise, but before any feed is open and only on the same boot; see saved_clocks.h.
  void restore_clocks(LocalTime now, UtcTime date, ByteView saved);
  Bytes save_clocks(LocalTime now, UtcTime date);
  /// The machine has slept. The oscillator counts that time, but only roughly.
  void handle_suspension(LocalTime now);
  /// Which feeds get a short line first. Those not listed come last, and equally.
  void set_priority(std::vector<std::string> feeds);

  /// `arrived` is when the datagram reached the machine, and never too early. One that `lasts` is
  /// not copied: it stays as it is until the next advance() has returned.
  void handle_datagram(LocalTime now, LocalTime arrived, LineIndex line, const Address& from,
                       MutableBytes datagram, KeySerial opened_by = KeySerial::kNone,
                       bool lasts = false);
  /// The host's date at `now`. Call it at the start and a few times a second.
  void handle_date(LocalTime now, UtcTime date);

  void advance(LocalTime now);
  /// How long the turn that has just ended took, and for how much of that other programs had the
  /// core. A server takes on only what it has time for.
  void note_busy(LocalTime now, Duration busy, Duration preempted = {});
  /// The whole length of that turn, in any role. A host that cannot keep up sheds its last feeds.
  /// The thread had no processor for `away` of it.
  void note_turn(LocalTime now, Duration length, Duration away = {});
  /// A source's input for such a feed is to be thrown away unread.
  [[nodiscard]] bool is_shed(std::string_view feed) const;
  /// When a source's input for the feed last brought anything, read or not. That feed's job may
  /// call these two.
  void note_input(std::string_view feed, LocalTime at);
  [[nodiscard]] LocalTime next_wake() const;
  /// How long arriving datagrams may wait, so that they are handled in batches.
  [[nodiscard]] Duration patience() const;

  /// Replaces the addresses to contact, as when a name resolves anew.
  void set_join(std::vector<Address> addresses);
  [[nodiscard]] const std::vector<Address>& join() const;
  /// Likewise, where others reach this relay or source.
  void set_public_address(const Address& address);
  /// As Links::replace_credentials.
  void replace_credentials(LocalTime now, Credentials credentials);
  /// Hands a relay's children over to others.
  void drain(LocalTime now);
  [[nodiscard]] bool drained() const;

  static constexpr Duration kLongestWaitToHandOver = 5s;
  /// A source that takes over is given so much of the input again: enough for the stream's tables
  /// to come round, and for the pictures that relays may still lack.
  static constexpr Duration kReplayedInput = 1500ms;
  /// Whether an edge holds enough frames to play while another process joins in its place.
  [[nodiscard]] bool can_hand_over(LocalTime now) const;
  /// Returns what that process needs. This one must get and send no more datagrams, and advance()
  /// only plays the frames in hand, until has_played_out().
  Bytes hand_over(LocalTime now, UtcTime date, bool has_channel);
  [[nodiscard]] bool has_played_out(LocalTime now) const;
  /// After the other restoring, and before any feed is open. Throws std::invalid_argument.
  void take_over(LocalTime now, UtcTime date, ByteView handed_over);
  /// Whether it carries at least half as many feeds as the last process did.
  [[nodiscard]] bool has_taken_over(LocalTime now) const;

  /// Null unless it is open. With no name, the feed that bears the set's.
  [[nodiscard]] Node* feed(std::string_view name = {}) const;
  /// The open feeds, by name.
  [[nodiscard]] std::vector<Node*> feeds() const;
  /// Of one feed, or with no name of the one that best stands for the host. If the feed is not
  /// open, it says why.
  [[nodiscard]] NodeStatus status(LocalTime now, std::string_view feed = {}) const;

  /// Those of all its feeds, each with its feed's name if there are several.
  [[nodiscard]] std::vector<std::string> troubles(LocalTime now) const;
  /// The names given to set_feeds(), open or not.
  [[nodiscard]] std::vector<std::string> listed_feeds() const;
  /// The shortest that this source's encoder leaves room for. Zero at other hosts.
  [[nodiscard]] Duration least_latency(const std::string& feed) const;
  /// As given to set_feeds() at a source.
  [[nodiscard]] Duration encoder_delay(const std::string& feed) const;
  /// By the feed's beacons, if this host has believed any within the last hour.
  [[nodiscard]] std::optional<UtcTime> signed_date(LocalTime now, const std::string& feed) const;
  /// The date by which rights to the feed begin and end.
  [[nodiscard]] UtcTime rights_date(LocalTime now, const std::string& feed) const;
  [[nodiscard]] bool has_right(LocalTime now, NodeId edge, const std::string& feed) const;
  /// What has arrived of feeds that the sender has named, and that are not open here.
  [[nodiscard]] std::uint64_t stray_bytes() const;

  /// The parcels that have come for one feed, or with no name for any.
  std::vector<Parcel> take_parcels(std::string_view feed = {});

  /// Tells the sources that this host is there; see attendance.h. Call it about ten times a second.
  /// At a source it returns who else is.
  const AttendanceSheet& check_in(LocalTime now, const OutputStates& output_states);

  Links& links();
  Control& control();
  RemoteDesk& remote_desk();
  TwinNotes& twin_notes();

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace lockstep
