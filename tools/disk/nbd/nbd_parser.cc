#include "disk/nbd/nbd_parser.h"

#include <algorithm>
#include <iterator>
#include <string>
#include <utility>

#include "disk/medium/image_sector.h"
#include "disk/nbd/big_endian.h"

namespace tenure::disk {
namespace {

constexpr uint64_t kGreetingMagic = 0x4e42444d41474943;
constexpr uint64_t kOptionMagic = 0x49484156454f5054;
constexpr uint64_t kOptionReplyMagic = 0x3e889045565a9;
constexpr uint32_t kRequestMagic = 0x25609513;
constexpr uint32_t kReplyMagic = 0x67446698;

constexpr uint16_t kFixedNewstyle = 1;
constexpr uint16_t kNoZeros = 2;
constexpr uint16_t kHandshakeFlags = kFixedNewstyle | kNoZeros;
// HAS_FLAGS, SEND_FLUSH, SEND_FUA and CAN_MULTI_CONN.
constexpr uint16_t kExportFlags = 1 | 1 << 2 | 1 << 3 | 1 << 8;
constexpr uint16_t kFua = 1;

enum Option : uint32_t { kExportName = 1, kAbort = 2, kList = 3, kInfo = 6, kGo = 7 };
enum OptionReply : uint32_t {
  kAck = 1,
  kServer = 2,
  kInformation = 3,
  kUnsupported = 0x80000001,
  kMalformed = 0x80000003,
  kUnknownExport = 0x80000006,
};
constexpr uint16_t kInfoExport = 0;
constexpr uint16_t kInfoBlockSize = 3;
constexpr uint32_t kPreferredBytes = 4096;

enum Verb : uint16_t { kRead = 0, kWrite = 1, kDisconnect = 2, kFlush = 3 };

template <typename... T>
std::string packed(T... values) {
  std::string bytes;
  store_big_endian(std::back_inserter(bytes), values...);
  return bytes;
}

// The name in the data of NBD_OPT_INFO or NBD_OPT_GO, if that is well formed.
std::optional<std::string> name_in(std::span<const uint8_t> data) {
  if (data.size() < 6) return std::nullopt;
  const size_t length = load_big_endian<uint32_t>(data.data());
  if (length > data.size() - 6) return std::nullopt;
  const size_t wishes = load_big_endian<uint16_t>(&data[4 + length]);
  if (data.size() != 6 + length + 2 * wishes) return std::nullopt;
  return std::string(&data[4], &data[4 + length]);
}

}  // namespace

std::vector<uint8_t> NbdParser::greeting() {
  std::vector<uint8_t> bytes;
  store_big_endian(std::back_inserter(bytes), kGreetingMagic, kOptionMagic, kHandshakeFlags);
  return bytes;
}

std::array<uint8_t, 16> NbdParser::reply_header(const Request& request) {
  std::array<uint8_t, 16> header;
  store_big_endian(header.data(), kReplyMagic, static_cast<uint32_t>(request.error),
                   request.cookie);
  return header;
}

NbdParser::NbdParser(uint64_t lock_space_bytes) : lock_space_bytes_(lock_space_bytes) {
  expect(std::span(header_).first(4), &NbdParser::on_client_flags);
}

NbdParser::Event NbdParser::filled(size_t bytes) {
  wanted_ = wanted_.subspan(bytes);
  if (wanted_.empty()) return (this->*then_)();
  return NeedMore{};
}

NbdParser::Event NbdParser::expect(std::span<uint8_t> place, Step then) {
  wanted_ = place;
  then_ = then;
  return filled(0);
}

void NbdParser::expect_option() {
  expect(std::span(header_).first(16), &NbdParser::on_option_header);
}

void NbdParser::expect_request() { expect(header_, &NbdParser::on_request_header); }

NbdParser::Event NbdParser::on_client_flags() {
  const auto flags = load_big_endian<uint32_t>(header_.data());
  if (flags > kHandshakeFlags) return HangUp{};
  pads_with_zeros_ = (flags & kNoZeros) == 0;
  expect_option();
  return NeedMore{};
}

NbdParser::Event NbdParser::on_option_header() {
  option_ = load_big_endian<uint32_t>(&header_[8]);
  const auto length = load_big_endian<uint32_t>(&header_[12]);
  if (load_big_endian<uint64_t>(header_.data()) != kOptionMagic || length > kMaxOptionBytes) {
    return HangUp{};
  }
  option_data_.resize(length);
  return expect(option_data_, &NbdParser::on_option);
}

NbdParser::Event NbdParser::on_option() {
  expect_option();
  switch (option_) {
    case kExportName:
      return on_export_name();
    case kInfo:
    case kGo:
      return on_info_or_go();
    case kAbort:  // The client hangs up next.
      return option_reply(kAck);
    case kList:
      if (!option_data_.empty()) return option_reply(kMalformed);
      return option_reply(kAck, {}, option_reply(kServer, packed(uint32_t{0})));
    default:
      return option_reply(kUnsupported);
  }
}

NbdParser::Event NbdParser::on_export_name() {
  const auto target = parse_export(std::string(option_data_.begin(), option_data_.end()));
  if (!target) return HangUp{};  // This option has no way to refuse.
  Reply reply{.chosen = target_ = *target};
  store_big_endian(std::back_inserter(reply.bytes), size_of(target_), kExportFlags);
  if (pads_with_zeros_) reply.bytes.resize(reply.bytes.size() + 124);
  expect_request();
  return reply;
}

NbdParser::Event NbdParser::on_info_or_go() {
  const auto name = name_in(option_data_);
  if (!name) return option_reply(kMalformed);
  const auto target = parse_export(*name);
  if (!target) return option_reply(kUnknownExport, target.error());

  const uint64_t size = size_of(*target);
  const auto sizes =
      packed(kInfoBlockSize, uint32_t{kSectorBytes},
             uint32_t(target->images ? kSectorBytes : kPreferredBytes), kMaxRequestBytes);
  Reply reply = option_reply(kInformation, packed(kInfoExport, size, kExportFlags));
  reply = option_reply(kAck, {}, option_reply(kInformation, sizes, std::move(reply)));
  if (option_ == kGo) {
    reply.chosen = target_ = *target;
    expect_request();
  }
  return reply;
}

NbdParser::Event NbdParser::on_request_header() {
  const auto flags = load_big_endian<uint16_t>(&header_[4]);
  const auto verb = load_big_endian<uint16_t>(&header_[6]);
  request_ = {.cookie = load_big_endian<uint64_t>(&header_[8]),
              .offset = load_big_endian<uint64_t>(&header_[16]),
              .length = load_big_endian<uint32_t>(&header_[24])};
  if (load_big_endian<uint32_t>(header_.data()) != kRequestMagic || verb == kDisconnect ||
      (verb == kWrite && request_.length > kMaxRequestBytes)) {
    return HangUp{};
  }
  if (flags > kFua || verb > kFlush) request_.error = IoError::kInvalid;
  if (verb == kRead) request_.kind = Request::Kind::kRead;
  if (verb == kWrite) {
    request_.kind = Request::Kind::kWrite;
    request_.allocate();
  }
  return expect(request_.bytes(), &NbdParser::on_request);
}

NbdParser::Event NbdParser::on_request() {
  expect_request();
  if (request_.error == IoError::kNone) request_.error = check(request_);
  if (request_.error != IoError::kNone) {
    return Request{.cookie = request_.cookie, .error = request_.error};
  }
  request_.offset += target_.offset;
  return std::move(request_);
}

NbdParser::Reply NbdParser::option_reply(uint32_t type, std::string_view payload,
                                         Reply before) const {
  const auto end = store_big_endian(std::back_inserter(before.bytes), kOptionReplyMagic, option_,
                                    type, static_cast<uint32_t>(payload.size()));
  std::ranges::copy(payload, end);
  return before;
}

uint64_t NbdParser::size_of(const Export& target) const {
  if (target.images) return kSectorBytes;
  const uint64_t rest = lock_space_bytes_ - std::min(target.offset, lock_space_bytes_);
  return target.size != 0 ? std::min(target.size, rest) : rest;
}

IoError NbdParser::check(const Request& request) const {
  if (request.kind == Request::Kind::kFlush) {
    return request.length == 0 ? IoError::kNone : IoError::kInvalid;
  }
  if (request.length == 0 || request.length > kMaxRequestBytes ||
      request.length % kSectorBytes != 0 || request.offset % kSectorBytes != 0) {
    return IoError::kInvalid;
  }
  const bool writes = request.kind == Request::Kind::kWrite;
  if (target_.images && writes && (request.offset != 0 || !decode_image_sector(request.bytes()))) {
    return IoError::kInvalid;
  }
  const uint64_t size = size_of(target_);
  if (request.offset > size || request.length > size - request.offset) {
    return writes ? IoError::kNoSpace : IoError::kInvalid;
  }
  return IoError::kNone;
}

}  // namespace tenure::disk
