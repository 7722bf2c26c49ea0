#include "wire/codec.h"

#include <endian.h>

#include <cstring>
#include <msgpack.hpp>
#include <tuple>

namespace tenure::wire {
namespace {

template <typename T, typename... Types>
concept OneOf = (std::same_as<std::remove_const_t<T>, Types> || ...);

// The order of each type's fields on the wire.
auto fields(OneOf<LeaseRequest> auto& v) {
  return std::tie(v.name, v.image_disks, v.presents, v.shared, v.value, v.image,
                  v.guards_only_named_images, v.is_alias, v.image_names);
}
auto fields(OneOf<LeaseHolder> auto& v) {
  return std::tie(v.host_name, v.host_id, v.epoch, v.generation, v.shared, v.value, v.pid,
                  v.silent_s, v.moves_in_s);
}
auto fields(OneOf<Error> auto& v) {
  return std::tie(v.code, v.message, v.holder, v.lease, v.disks);
}
auto fields(OneOf<Status::BadSector> auto& v) { return std::tie(v.sector, v.part); }
auto fields(OneOf<Status::Disk> auto& v) {
  return std::tie(v.address, v.state, v.detail, v.latency_s, v.bad_sector_count, v.bad_sectors,
                  v.settles_in_s, v.vote, v.is_kept_out, v.progress);
}
auto fields(OneOf<Status::Host> auto& v) {
  return std::tie(v.id, v.epoch, v.name, v.state, v.renewed_ago_s, v.lacks, v.cordoned, v.expiry_s,
                  v.fence_s, v.release, v.leases, v.slow_disks, v.joined_at, v.renewed_at);
}
auto fields(OneOf<Status::Lease> auto& v) {
  return std::tie(v.name, v.holder, v.offered, v.readers, v.claimants, v.state, v.waits_for,
                  v.last_holder, v.undrained, v.image_disks, v.image, v.guest);
}
auto fields(OneOf<Status::Timing> auto& v) {
  return std::tie(v.renew_s, v.expiry_s, v.fence_s, v.drain_s, v.ride_out_s, v.wanted_ride_out_s,
                  v.fence_limit_s);
}
auto fields(OneOf<Status> auto& v) {
  return std::tie(v.host_name, v.state, v.host_id, v.host_ids, v.timers, v.disks, v.hosts, v.leases,
                  v.problem, v.cluster, v.renewed_ago_s, v.last_reset, v.unapplied,
                  v.leases_are_left_out);
}
auto fields(OneOf<Hello> auto& v) {
  return std::tie(v.version, v.token, v.socket, v.resent, v.holds, v.door);
}
auto fields(OneOf<Located> auto& v) {
  auto& at = v.location;
  return std::tie(v.index, at.kind, at.path, at.device.number, at.device.serial, at.file, at.inode,
                  at.mount.source, at.mount.folder, at.mount.kind, at.mount.address, at.handle,
                  at.born, at.file_system, at.error, at.nested_lvm, at.local_handle);
}
auto fields(OneOf<Acquire> auto& v) {
  return std::tie(v.id, v.leases, v.wait_us, v.together, v.decided, v.images, v.guest,
                  v.is_admitted);
}
auto fields(OneOf<Cancel, Confirm, Leave, Restart, AskMetrics> auto& v) { return std::tie(v.id); }
auto fields(OneOf<Written> auto& v) {
  return std::tie(v.since_us, v.device_folder, v.devices, v.file_systems, v.asynchronous,
                  v.same_mounts);
}
auto fields(OneOf<Origin> auto& v) { return std::tie(v.request, v.index); }
auto fields(OneOf<Children> auto& v) {
  return std::tie(v.of_a_scope, v.other_scopes, v.are_adopted);
}
auto fields(OneOf<Release> auto& v) {
  return std::tie(v.id, v.leases, v.writes_ended, v.offers, v.written, v.origins, v.children,
                  v.has_had_children);
}
auto fields(OneOf<Offer> auto& v) { return std::tie(v.id, v.leases, v.written, v.origins); }
auto fields(OneOf<Flush> auto& v) {
  return std::tie(v.id, v.written, v.succeeded, v.devices, v.began_us, v.ended_us, v.only_reports);
}
auto fields(OneOf<AskStatus> auto& v) {
  return std::tie(v.id, v.leases, v.images, v.only_images, v.most_listed, v.only_holders);
}
auto fields(OneOf<AskEvents> auto& v) { return std::tie(v.id, v.since_us, v.first); }
auto fields(OneOf<RecordRescue> auto& v) { return std::tie(v.id, v.guest, v.runs); }
auto fields(OneOf<EventBatch> auto& v) {
  return std::tie(v.id, v.pages, v.next, v.dropped_until_us, v.damaged, v.disks, v.unread);
}
auto fields(OneOf<Cordon> auto& v) { return std::tie(v.id, v.host, v.cordoned); }
auto fields(OneOf<RepairDisk> auto& v) { return std::tie(v.id, v.disk, v.vacated); }
auto fields(OneOf<Fence> auto& v) { return std::tie(v.id, v.host); }
auto fields(OneOf<FenceForCertain> auto& v) { return std::tie(v.id, v.host, v.gives_order); }
auto fields(OneOf<SetTimers, LimitTimers> auto& v) { return std::tie(v.id, v.ride_out_ms); }
auto fields(OneOf<ChangeVote> auto& v) { return std::tie(v.id, v.disk, v.votes, v.keep_out); }
auto fields(OneOf<ChangeDisks> auto& v) { return std::tie(v.id, v.leaving, v.joining, v.vacated); }
auto fields(OneOf<DeclareDiskGone> auto& v) { return std::tie(v.id, v.disk); }
auto fields(OneOf<Abandon> auto& v) { return std::tie(v.kept, v.id, v.decided); }
auto fields(OneOf<Publish> auto& v) { return std::tie(v.id, v.lease, v.value); }
auto fields(OneOf<Watch> auto& v) {
  return std::tie(v.id, v.lease, v.generation, v.value, v.once, v.images);
}
auto fields(OneOf<LeaderReply> auto& v) { return std::tie(v.id, v.leader); }
auto fields(OneOf<ForProcess> auto& v) {
  return std::tie(v.id, v.asker, v.pid, v.action, v.leases, v.wait_us, v.images, v.account,
                  v.is_admitted, v.stays_listed, v.guest, v.definition, v.files);
}
auto fields(OneOf<Holding> auto& v) { return std::tie(v.name, v.generation, v.shared, v.offered); }
auto fields(OneOf<ProcessHoldings> auto& v) { return std::tie(v.id, v.holdings); }
auto fields(OneOf<Decision> auto& v) { return std::tie(v.index, v.generation, v.error); }
auto fields(OneOf<Decisions> auto& v) {
  return std::tie(v.id, v.valid_us, v.decisions, v.rescues, v.marks);
}
auto fields(OneOf<Confirmed> auto& v) { return std::tie(v.id, v.valid_us); }
auto fields(OneOf<Done> auto& v) { return std::tie(v.id, v.error); }
auto fields(OneOf<StatusReply> auto& v) { return std::tie(v.id, v.status); }
auto fields(OneOf<MetricsReply> auto& v) { return std::tie(v.id, v.text); }
auto fields(OneOf<GuestFacts> auto& v) {
  return std::tie(v.name, v.kind, v.priority, v.memory_bytes, v.image_disks, v.has_ordinary_pages,
                  v.needs, v.apart, v.caveat);
}
auto fields(OneOf<Definition> auto& v) { return std::tie(v.guest, v.body); }
auto fields(OneOf<LostLease> auto& v) {
  return std::tie(v.name, v.generation, v.host_id, v.host_name, v.estate, v.image_disks, v.defined,
                  v.guest, v.tries, v.hosts_lost, v.power_cuts, v.pid, v.label, v.state,
                  v.last_failure, v.parked_at);
}
auto fields(OneOf<LostQuery> auto& v) {
  return std::tie(v.estates, v.names, v.only_defined, v.unchecked, v.scope);
}
auto fields(OneOf<HostFacts> auto& v) {
  return std::tie(v.memory_bytes, v.labels, v.starts_libvirt, v.starts_commands, v.host_id,
                  v.spare_bytes);
}
auto fields(OneOf<LostList> auto& v) { return std::tie(v.leases, v.unlisted, v.scope, v.hosts); }
auto fields(OneOf<Estate> auto& v) {
  return std::tie(v.host_id, v.leases, v.defined, v.token, v.host_name);
}
auto fields(OneOf<Estates> auto& v) { return std::tie(v.token, v.estates, v.rescues); }
auto fields(OneOf<OpenRescue> auto& v) {
  return std::tie(v.name, v.generation, v.taken, v.attended);
}
auto fields(OneOf<AboutLost> auto& v) {
  return std::tie(v.id, v.action, v.lease, v.generation, v.query, v.definition, v.image_disks,
                  v.wait_us, v.power_cuts, v.up_at_us, v.was_held, v.own_rescue, v.images, v.host,
                  v.remark);
}
auto fields(OneOf<LostReply> auto& v) {
  return std::tie(v.id, v.list, v.estates, v.rescues, v.definition, v.generation);
}
auto fields(OneOf<Goodbye> auto& v) { return std::tie(v.reason, v.up_to); }

template <typename T>
concept Record = requires(T& value) { fields(value); };

// How many of a type's last fields a sender may leave out.
template <typename T>
constexpr size_t kOptionalFields = OneOf<T, Release> ? 5 : 0;
template <>
constexpr size_t kOptionalFields<Flush> = 6;
template <>
constexpr size_t kOptionalFields<Located> = 6;
template <>
constexpr size_t kOptionalFields<Offer> = 2;
template <>
constexpr size_t kOptionalFields<Watch> = 2;
template <>
constexpr size_t kOptionalFields<Goodbye> = 1;
template <>
constexpr size_t kOptionalFields<RepairDisk> = 1;
template <>
constexpr size_t kOptionalFields<Abandon> = 2;
template <>
constexpr size_t kOptionalFields<LeaseHolder> = 3;
template <>
constexpr size_t kOptionalFields<Status> = 1;
template <>
constexpr size_t kOptionalFields<Status::Disk> = 4;
template <>
constexpr size_t kOptionalFields<Status::Host> = 8;
template <>
constexpr size_t kOptionalFields<Status::Timing> = 3;
template <>
constexpr size_t kOptionalFields<Status::Lease> = 7;
template <>
constexpr size_t kOptionalFields<Hello> = 5;
template <>
constexpr size_t kOptionalFields<Acquire> = 5;
template <>
constexpr size_t kOptionalFields<LeaseRequest> = 7;
template <>
constexpr size_t kOptionalFields<AskStatus> = 4;
template <>
constexpr size_t kOptionalFields<ForProcess> = 7;
template <>
constexpr size_t kOptionalFields<OpenRescue> = 1;
template <>
constexpr size_t kOptionalFields<LostLease> = 6;
template <>
constexpr size_t kOptionalFields<LostQuery> = 1;
template <>
constexpr size_t kOptionalFields<LostList> = 2;
template <>
constexpr size_t kOptionalFields<Estates> = 1;
template <>
constexpr size_t kOptionalFields<GuestFacts> = 4;
template <>
constexpr size_t kOptionalFields<HostFacts> = 1;
template <>
constexpr size_t kOptionalFields<AboutLost> = 7;
template <>
constexpr size_t kOptionalFields<Decisions> = 2;

}  // namespace
}  // namespace tenure::wire

MSGPACK_ADD_ENUM(tenure::Defined);
MSGPACK_ADD_ENUM(tenure::ErrorCode);
MSGPACK_ADD_ENUM(tenure::GuestState);
MSGPACK_ADD_ENUM(tenure::Location::Kind);
MSGPACK_ADD_ENUM(tenure::LostQuery::Scope);
MSGPACK_ADD_ENUM(tenure::wire::AboutLost::Action);
MSGPACK_ADD_ENUM(tenure::wire::ForProcess::Action);

template <>
struct msgpack::adaptor::pack<tenure::ImageDisks> : pack<std::optional<std::vector<uint32_t>>> {};
template <>
struct msgpack::adaptor::convert<tenure::ImageDisks>
    : convert<std::optional<std::vector<uint32_t>>> {};

template <tenure::wire::Record T>
struct msgpack::adaptor::pack<T> {
  template <typename Stream>
  packer<Stream>& operator()(packer<Stream>& out, const T& value) const {
    if constexpr (requires { value.packed; }) {
      if (value.packed) {
        return std::apply(
            [&](const auto& id, const auto& /*leases*/, const auto&... rest) -> packer<Stream>& {
              const std::string_view bytes = value.packed->bytes();
              out.pack_array(2 + sizeof...(rest)).pack(id).pack_array(value.packed->size());
              out.pack_bin_body(bytes.data(), bytes.size());
              return (out.pack(rest), ...);
            },
            tenure::wire::fields(value));
      }
    }
    if constexpr (std::same_as<T, tenure::wire::Decisions>) {
      if (value.rescues.empty())
        return out.pack(std::tie(value.id, value.valid_us, value.decisions));
    }
    return out.pack(tenure::wire::fields(value));
  }
};

template <typename T>
struct msgpack::adaptor::pack<tenure::wire::Boxed<T>> {
  template <typename Stream>
  packer<Stream>& operator()(packer<Stream>& out, const tenure::wire::Boxed<T>& value) const {
    return value ? out.pack(*value) : out.pack_nil();
  }
};

template <typename T>
struct msgpack::adaptor::convert<tenure::wire::Boxed<T>> {
  const msgpack::object& operator()(const msgpack::object& in,
                                    tenure::wire::Boxed<T>& value) const {
    value = in.is_nil() ? tenure::wire::Boxed<T>() : in.as<T>();
    return in;  // NOLINT(bugprone-return-const-ref-from-parameter): msgpack requires it.
  }
};

template <tenure::wire::Record T>
struct msgpack::adaptor::convert<T> {
  const msgpack::object& operator()(const msgpack::object& in, T& value) const {
    auto fields = tenure::wire::fields(value);
    constexpr size_t kLeast =
        std::tuple_size_v<decltype(fields)> - tenure::wire::kOptionalFields<T>;
    if (in.type != type::ARRAY || in.via.array.size < kLeast) {
      throw type_error();
    }
    in.convert(fields);
    return in;  // NOLINT(bugprone-return-const-ref-from-parameter): msgpack requires it.
  }
};

namespace tenure::wire {
namespace {

constexpr size_t kLengthBytes = sizeof(uint32_t);
constexpr size_t kMaxDepth = 8;

struct Appender {
  void write(const char* bytes, size_t size) { out.append(bytes, size); }
  std::string& out;
};

template <typename Message>
void append_frame(const Message& message, std::string& out) {
  const size_t start = out.size();
  out.append(kLengthBytes, '\0');
  out.push_back(static_cast<char>(message.index()));
  Appender appender{out};
  std::visit([&](const auto& body) { msgpack::pack(appender, body); }, message);
  const uint32_t length = htole32(out.size() - start - kLengthBytes);
  std::memcpy(&out[start], &length, kLengthBytes);
}

template <typename Message, size_t Type = 0>
Result<Message> convert(size_t type, const msgpack::object& body) {
  if constexpr (Type == std::variant_size_v<Message>) {
    return failure("a message has the unknown type {}", type);
  } else {
    if (type != Type) return convert<Message, Type + 1>(type, body);
    Message message;
    body.convert(message.template emplace<Type>());
    return message;
  }
}

template <typename Message>
Result<Message> parse(std::string_view frame) try {
  // Room for a list is allocated as soon as its length is read.
  const size_t longest_list = std::same_as<Message, Request> ? kMaxLeasesPerCall : frame.size();
  const msgpack::unpack_limit limit(longest_list, 0, frame.size(), 0, 0, kMaxDepth);
  const auto point_into_frame = [](msgpack::type::object_type, size_t, void*) { return true; };
  size_t end = 1;
  const auto body =
      msgpack::unpack(frame.data(), frame.size(), end, point_into_frame, nullptr, limit);
  if (end != frame.size()) return failure("a message is followed by stray bytes");
  return convert<Message>(static_cast<uint8_t>(frame[0]), body.get());
} catch (const msgpack::unpack_error& error) {
  return failure("a message is malformed: {}", error.what());
} catch (const msgpack::type_error&) {
  return failure("a message has a missing or mistyped field");
}

}  // namespace

void encode(const Request& request, std::string& out) { append_frame(request, out); }
void encode(const Reply& reply, std::string& out) { append_frame(reply, out); }

template <typename Message>
Result<std::optional<Message>> Decoder<Message>::next() {
  constexpr size_t kMost = std::same_as<Message, Request> ? kMaxRequestBytes : kMaxReplyBytes;
  const std::string_view rest = std::string_view(buffer_).substr(used_);
  if (rest.size() >= kLengthBytes) {
    uint32_t length = 0;
    std::memcpy(&length, rest.data(), kLengthBytes);
    length = le32toh(length);
    if (length < 2 || length > kMost) {
      return failure("a message claims {} bytes, and the range is 2 to {}", length, kMost);
    }
    if (rest.size() >= kLengthBytes + length) {
      used_ += kLengthBytes + length;
      return parse<Message>(rest.substr(kLengthBytes, length));
    }
  }
  if (used_ > 0) {
    std::string(rest).swap(buffer_);  // An idle connection keeps no memory.
    used_ = 0;
  }
  return std::nullopt;
}

template class Decoder<Request>;
template class Decoder<Reply>;

}  // namespace tenure::wire
