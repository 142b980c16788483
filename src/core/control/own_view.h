#pragma once

// An edge's part of the log: its view, and the headers that prove it.
//
// A head that the keepers which it knows have voted on is taken from anyone. Any other may be one
// server's invention, so it is taken only if no more of the edge's servers stand by its present
// one.

#include "core/control/neighbourhood.h"
#include "core/control/views.h"
#include "core/log/log.h"

namespace lockstep {

struct ViewQuestion {
  /// The hash of the last header before the edge's head that it can continue from.
  Digest charter{};
  /// The short names of the pieces that it has.
  std::vector<std::uint64_t> pieces;
  Position head;

  static auto fields(auto& self) { return std::tie(self.charter, self.pieces, self.head); }
};

struct View {
  struct Piece {
    Bytes edits;

    static auto fields(auto& self) { return std::tie(self.edits); }
  };

  /// See DecisionLog::proof_of_head().
  std::vector<SignedEntry> proof;
  /// The proof is only what comes after the question's charter.
  bool follows_charter = false;
  ViewOutline outline;
  /// On the wire, only those that the edge lacks.
  std::vector<Piece> pieces;
  /// The question's head is not in the server's log. A proof skips too much to show that.
  bool is_other_branch = false;

  [[nodiscard]] Position position() const {
    return proof.empty() ? Position{} : proof.back().position();
  }
  [[nodiscard]] FactMap facts() const;

  static auto fields(auto& self) {
    return std::tie(self.proof, self.follows_charter, self.outline, self.pieces,
                    self.is_other_branch);
  }
};

struct SealedLog {
  /// A run of entries that is sealed once and for all.
  struct Volume {
    Digest digest{};
    /// On the way to an edge, it is empty if the edge has it.
    Bytes box;

    static auto fields(auto& self) { return std::tie(self.digest, self.box); }
  };

  Position head;
  Digest digest{};
  /// The entries that follow the volumes.
  Bytes box;
  std::vector<Volume> volumes;
  /// Rises with each change of the list of holders that is sealed in the copy.
  std::uint64_t serial = 0;

  static auto fields(auto& self) {
    return std::tie(self.head, self.digest, self.box, self.volumes, self.serial);
  }
};

/// The file in which a server keeps the log, or an edge its view.
struct StoredLog {
  /// The set, so that the file can be read without a key.
  std::string set;
  PublicKey authority{};
  std::vector<SignedEntry> entries;
  View view;
  /// And the source that left it with this edge.
  std::optional<SealedLog> copy;
  std::string copy_of;
  /// One for each entry, so that a start need not check those again. A log from 0.5.0 has none.
  std::vector<ImpliedEdits> implied;

  DecisionLog::Merged merge_into(DecisionLog& log) const;
  /// An empty one if it is damaged.
  static StoredLog read(ByteView saved) { return unpack<StoredLog>(saved).value_or(StoredLog{}); }
  static auto fields(auto& self) {
    return std::tie(self.set, self.authority, self.entries, self.view, self.copy, self.copy_of,
                    self.implied);
  }
};

inline std::uint64_t short_name(const Digest& piece) { return Reader(piece).take<std::uint64_t>(); }

/// Whether each of them is certified by the keepers of the one before.
bool is_proof_of_head(std::span<const SignedEntry> proof, const Credentials& ours);

class OwnView {
 public:
  explicit OwnView(Neighbourhood& around) : around_(around) {}

  void restore(ByteView saved);
  [[nodiscard]] StoredLog stored() const {
    return {.view = view_, .copy = copy_, .copy_of = copy_of_};
  }
  /// Whether there is something new to store and to obey, since the last call.
  bool take_change() { return std::exchange(has_changed_, false); }
  /// The index of a head that it has since left for another branch.
  std::optional<std::uint64_t> take_lost_entry() {
    return std::exchange(lost_entry_, std::nullopt);
  }

  [[nodiscard]] const Position& position() const { return position_; }
  [[nodiscard]] FactMap facts() const { return view_.facts(); }
  [[nodiscard]] std::uint64_t copy_serial() const { return copy_ ? copy_->serial : 0; }
  /// Whether a server has said where the log stands, and this edge has what each had a moment ago.
  bool is_current(LocalTime now);
  /// When it lost touch with all servers, if it has yet to learn what was decided since; otherwise
  /// kNever. It starts out of touch. Call it many times a second. It asks them.
  LocalTime out_of_touch_since(LocalTime now);

  /// After the peer's word has changed.
  void review(LocalTime now, const Peer& peer);
  void handle_letter(LocalTime now, const Peer& from, Letter kind, ByteView body);
  void tick(LocalTime now);
  void forget(NodeId peer) { servers_.erase(peer); }

 private:
  struct Server {
    std::optional<Position> position;
    /// When it said so first.
    LocalTime since;
    /// The first of its heads that this edge has yet to reach.
    Position first_lacked;
    LocalTime lacked_since = kLongAgo;
    /// When it told of the last such head that this edge has reached.
    LocalTime level_as_of = kLongAgo;
    /// It has moved on while this edge was linked to it.
    bool has_moved = false;
    /// For its present head. An answer about an earlier one is still of use.
    LocalTime asked_at = kLongAgo;
    LocalTime may_answer_until = kLongAgo;
    Digest asked_after{};
    bool was_shown_proof = false;
    bool was_given_copy = false;
  };

  /// With all its proof and pieces. Nothing if any of it is false or missing.
  [[nodiscard]] std::optional<View> completed(View view, const Digest& charter) const;
  [[nodiscard]] Digest charter() const;
  [[nodiscard]] bool is_voted_on_from_here(const View& view) const;
  /// How many servers that have been heard lately are at `position`.
  [[nodiscard]] size_t standing_by(LocalTime now, const Position& position) const;
  [[nodiscard]] bool is_wanted(LocalTime now, const Position& position) const;
  /// Whether a lower view is more than the word of servers that are behind.
  [[nodiscard]] bool replaces_own(LocalTime now, const View& lower) const;
  /// Whether each keeper of its own log has shown that it no longer has that.
  [[nodiscard]] bool is_lost_for(const View& lower) const;
  void keep_copy(SealedLog copy, const Peer& source);
  void consider_offer(LocalTime now);
  void adopt(View view);

  Neighbourhood& around_;
  View view_;
  Position position_;
  /// One that is proved, but not yet preferred.
  std::optional<View> offer_;
  std::optional<SealedLog> copy_;
  std::string copy_of_;
  std::map<NodeId, Server> servers_;
  NodeId asked_{};
  LocalTime asked_at_ = kLongAgo;
  LocalTime heard_at_ = kLongAgo;
  /// The first and the last moment of its time without any server.
  LocalTime alone_from_ = kLongAgo;
  LocalTime alone_until_ = kLongAgo;
  std::optional<std::uint64_t> lost_entry_;
  bool has_changed_ = false;
};

}  // namespace lockstep
