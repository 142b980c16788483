#pragma once

// The symbols of one epoch that are not yet past their deadline: a relay's repair cache and an
// edge's receive buffer.
//
// A symbol is forwarded before its frame's signature can be checked, so any of them may be a lie.
// Only signed beacons and verified frames therefore make the stream give up a symbol. A frame that
// fails its check becomes holes again, for another supplier to fill.
//
// An edge checks every signature. A server need not where the source's own link proves as much.

#include <deque>
#include <map>

#include "core/feed/frame_seal.h"
#include "core/feed/parity.h"
#include "core/feed/seq_ring.h"
#include "core/feed/signed_epoch.h"

namespace lockstep {

class FrameListener {
 public:
  virtual ~FrameListener() = default;
  /// An edge is given every frame. A relay is given only those whose signatures it has checked.
  [[nodiscard]] virtual Role role() const { return Role::kEdge; }
  /// In any order.
  virtual void frame_verified(LocalTime now, const FramePtr& frame) = 0;
  /// `supplier` is proved to have sent what the source did not sign. Its symbols are holes again.
  virtual void frame_rejected(LocalTime now, NodeId supplier) = 0;
  /// One of several suppliers has done so, and it may never be known which.
  virtual void frame_spoiled(LocalTime /*now*/) {}
};

/// When a packet came, and from whom.
struct Delivery {
  LocalTime now;
  NodeId from;
};

class Stream {
 public:
  /// 200 Mbps for the longest latency.
  static constexpr Seq kMaxWindow = Seq{1} << 18U;

  /// What is known of a symbol that is here.
  struct Slot {
    FeedTime capture{};
    NodeId supplier{};
    Millis16 latency{};
    /// With its header; 0 if it is not here.
    std::uint16_t size = 0;
    std::uint16_t index = 0;
    bool last = false;
    bool keyframe = false;
    bool verified = false;

    [[nodiscard]] FeedTime deadline() const { return capture + latency; }
  };

  Stream(SignedEpoch signed_epoch, FrameListener& listener);

  [[nodiscard]] const SignedEpoch& signed_epoch() const { return signed_epoch_; }
  [[nodiscard]] Epoch epoch() const { return signed_epoch_.epoch(); }
  [[nodiscard]] Epoch epoch_of_frames() const {
    return signed_epoch_.epoch_start.body.epoch_of_frames();
  }
  [[nodiscard]] bool is_of_spares() const { return signed_epoch_.is_of_spares(); }
  [[nodiscard]] NodeId signer() const { return signer_; }
  [[nodiscard]] StreamTag tag() const { return tag_; }
  [[nodiscard]] size_t symbol_bytes() const { return signed_epoch_.epoch_start.body.symbol_bytes; }
  [[nodiscard]] Seq begin_seq() const { return slots_.begin_seq(); }
  [[nodiscard]] Seq end_seq() const { return slots_.end_seq(); }
  /// The newest capture time that any symbol has shown.
  [[nodiscard]] FeedTime newest_capture() const { return newest_capture_; }

  /// Every frame that is due by this is whole, or past help. It rests on signatures alone.
  [[nodiscard]] FeedTime whole_until() const { return whole_until_; }
  /// How long the feed takes to fill as many symbols as are still wanted.
  [[nodiscard]] Duration holes() const;
  /// How many symbols have been stored.
  [[nodiscard]] std::uint64_t stored() const { return stored_; }

  [[nodiscard]] const Slot* find(Seq seq) const {
    return slots_.contains(seq) && slots_[seq].size != 0 ? &slots_[seq] : nullptr;
  }
  /// Whether it was in a forged frame for which nobody has been blamed yet.
  [[nodiscard]] bool is_suspect(Seq seq) const { return suspects_.contains(seq); }
  [[nodiscard]] ByteView symbol(Seq seq) const { return bytes_[seq]; }

  /// Its source's key binds nobody now. What is on its way has one latency more, so that a source
  /// can be revoked in a match at no cost. After that the stream is void.
  void wind_up(LocalTime now);
  [[nodiscard]] bool is_void() const { return is_void_; }

  [[nodiscard]] bool is_by_signer(const Signed<Beacon>& beacon) {
    return key_.verify(Beacon::kPurpose, beacon.text, beacon.signature);
  }
  /// `beacon` is genuine and newer.
  void follow(LocalTime now, const Signed<Beacon>& beacon);
  /// The source's own next symbol.
  void append(ByteView symbol);
  /// The next of the source's own frame, cut into symbols. Only its end may leave a short one.
  void append(const Frame& frame, FrameStart start, ByteView bytes, bool is_end);
  /// Neither holds nor wants anything before `seq` from now on.
  void drop_before(Seq seq);
  /// This node signs the stream, and takes no symbol of it from another.
  void make_own() { is_own_ = true; }
  void add_symbol(const Delivery& delivery, Seq seq, ByteView symbol);
  void add_parity(const Delivery& delivery, std::span<const Seq> members, std::uint8_t row,
                  ByteView parity);

  /// Stops wanting the holes before any verified frame that is past its deadline.
  void expire(FeedTime now);
  /// The symbols that would complete the stream so far.
  [[nodiscard]] std::vector<Seq> missing() const;

 private:
  /// A symbol of a rejected frame that had several suppliers. The true one will show who lied.
  struct Suspect {
    NodeId supplier;
    Digest digest;
  };

  [[nodiscard]] bool in_window(Seq seq) const;
  void extend_to(Seq end);
  bool store(NodeId supplier, Seq seq, ByteView symbol);
  void accept(const Delivery& delivery, Seq seq, ByteView symbol);
  /// Whether it differs from a verified symbol, or from what the same supplier sent before.
  [[nodiscard]] bool is_contradicted(NodeId supplier, Seq seq, ByteView offered) const;
  void note_supplier(NodeId supplier);
  /// Bytes that are not the signer's may reach `seq`, and by parity any symbol known so far.
  void note_foreign(Seq seq);
  /// For the frame that starts at `first`, and has just become whole.
  [[nodiscard]] Proof choose_proof(Seq first);
  void accept_solved(const Delivery& delivery);
  [[nodiscard]] bool follows(Seq seq) const;
  void assemble(const Delivery& delivery, Seq first, Seq end);
  void note_verified(LocalTime now, Seq first, Seq end, FeedTime capture);
  [[nodiscard]] bool agrees_with(const Frame& frame, Seq first, Seq end) const;
  void judge_suspects(LocalTime now, Seq first, Seq end);
  /// The source had ended every frame that began before `begun` by the time that it reached `end`.
  void reject_unending(LocalTime now, Seq begun, Seq end);
  void reject(LocalTime now, Seq first, Seq end);
  void blame(LocalTime now, NodeId supplier);
  void discard(Seq seq);

  SignedEpoch signed_epoch_;
  StreamTag tag_;
  NodeId signer_;
  VerifyingKey key_;
  FrameListener& listener_;
  SeqRing<Slot> slots_;
  /// At the place of a frame's first symbol: how many of its symbols are here.
  SeqRing<std::uint16_t> held_;
  /// A buffer each: one large one would have to be copied as it grew, and hold up playout.
  SeqRing<Bytes> bytes_;
  /// In rising order.
  std::deque<Seq> holes_;
  ParityDecoder decoder_;
  NodeId last_supplier_{};
  /// A symbol rebuilt before this may owe its bytes to more than one supplier.
  Seq mixed_before_ = 0;
  /// No symbol from here on owes anything to another supplier than the signer.
  Seq foreign_before_ = 0;
  /// How many more frames may go by the link before one's signature is checked.
  int unchecked_left_ = 0;
  std::map<Seq, Suspect> suspects_;
  FeedTime newest_capture_{};
  FeedTime newest_verified_{};
  /// Of the last frame that is whole with all before it.
  Millis16 whole_latency_{};
  Seq whole_before_;
  /// Where reject_unending() last found the first symbol that is not verified.
  Seq verified_before_ = 0;
  FeedTime whole_until_{-kForever};
  std::uint64_t stored_ = 0;
  LocalTime void_from_ = kNever;
  bool is_void_ = false;
  bool is_own_ = false;
  /// A frame has failed its check though the signer itself sent it.
  bool signer_has_erred_ = false;
};

}  // namespace lockstep
