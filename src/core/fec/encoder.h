#pragma once

// Makes the FEC of an RTP output.
//
// Any two edges must send the same FEC, whenever each started and whatever each missed. So a
// datagram's place in the matrix, and each FEC datagram's own sequence number, follow from the
// feed's count of datagrams. The 16 bits in the RTP header would not do, since few matrices divide
// 65,536. A row or column of which this edge did not send every datagram gets no FEC.

#include <deque>
#include <vector>

#include "core/base/frame.h"
#include "core/fec/matrix.h"
#include "core/fec/packet.h"
#include "core/input/rtp.h"

namespace lockstep::fec {

class Encoder {
 public:
  /// The datagrams to send to each port, in order.
  struct Due {
    std::vector<Bytes> columns;
    std::vector<Bytes> rows;
  };

  explicit Encoder(const Matrix& matrix) : matrix_(matrix), columns_(matrix.columns) {}

  /// Takes a datagram that has been sent, and appends the FEC that should follow it. `number` is
  /// its count, which may differ from the header's sequence number by any constant.
  void add(DatagramNumber number, const io::RtpHeader& header, ByteView payload, Due& due);
  /// Whether FEC is to follow that datagram, if none is missing. Any thread may ask.
  [[nodiscard]] bool has_fec_after(DatagramNumber number, const io::RtpHeader& header) const;

 private:
  /// A row or a column that is being filled.
  struct Group {
    Packet packet;
    std::uint32_t first_stamp = 0;
    /// Nothing if one of its datagrams was not sent.
    std::optional<DatagramNumber> next;

    /// Returns whether it has had all of its datagrams so far.
    bool add(DatagramNumber number, bool is_first, const io::RtpHeader& header, ByteView payload);
  };
  struct Waiting {
    DatagramNumber follows = 0;
    Bytes datagram;
  };

  Matrix matrix_;
  Group row_;
  std::vector<Group> columns_;
  /// The standard spreads a matrix's columns evenly over the next matrix, so that no burst takes
  /// both a datagram and the FEC that repairs it.
  std::deque<Waiting> waiting_;
};

}  // namespace lockstep::fec
