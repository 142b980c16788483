#include "core/fec/encoder.h"

#include "core/ts/packet.h"

namespace lockstep::fec {
namespace {

/// The first count from `number` on that ends in the header's sequence number.
DatagramNumber aligned(DatagramNumber number, const io::RtpHeader& header) {
  return number +
         static_cast<std::uint16_t>(ts::big_endian(ByteView(header).subspan(2, 2)) - number);
}

}  // namespace

bool Encoder::Group::add(DatagramNumber number, bool is_first, const io::RtpHeader& header,
                         ByteView payload) {
  if (is_first) {
    packet.first = number;
    packet.count = 0;
    packet.parity.clear();
    first_stamp = ts::big_endian(ByteView(header).subspan(4, 4));
  } else if (next != number) {
    next.reset();
    return false;
  }
  packet.parity.add(header, payload);
  ++packet.count;
  next = number + packet.step;
  return true;
}

bool Encoder::has_fec_after(DatagramNumber number, const io::RtpHeader& header) const {
  number = aligned(number, header);
  return number % matrix_.rows == 0 || (matrix_.has_row_fec && (number + 1) % matrix_.columns == 0);
}

void Encoder::add(DatagramNumber number, const io::RtpHeader& header, ByteView payload, Due& due) {
  number = aligned(number, header);
  const DatagramNumber matrix = number / matrix_.size();
  const unsigned row = number % matrix_.size() / matrix_.columns;
  const unsigned column = number % matrix_.columns;

  // After a gap, a receiver has long given up what the columns before it could repair.
  while (!waiting_.empty() && (waiting_.front().follows <= number ||
                               waiting_.front().follows > number + (2 * matrix_.size()))) {
    if (number - waiting_.front().follows < matrix_.size()) {
      due.columns.push_back(std::move(waiting_.front().datagram));
    }
    waiting_.pop_front();
  }

  row_.packet.is_row = true;
  if (matrix_.has_row_fec && row_.add(number, column == 0, header, payload) &&
      column + 1 == matrix_.columns) {
    due.rows.push_back(write_packet(row_.packet, number / matrix_.columns, row_.first_stamp));
  }

  Group& group = columns_[column];
  group.packet.step = matrix_.columns;
  if (group.add(number, row == 0, header, payload) && row + 1 == matrix_.rows) {
    waiting_.push_back({.follows = ((matrix + 1) * matrix_.size()) + (column * matrix_.rows),
                        .datagram = write_packet(group.packet, (matrix * matrix_.columns) + column,
                                                 group.first_stamp)});
  }
}

}  // namespace lockstep::fec
