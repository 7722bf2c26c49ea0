#include "protocol/lost/leftovers.h"

#include "protocol/lost/estates.h"

namespace tenure::wills {
namespace {

Task<Result<Reading>> read_each(std::span<RawDisk* const> disks, const Cluster& cluster,
                                Range range) {
  Reading reading(cluster, range, kLongAgo);
  for (size_t index = 0; index < disks.size(); ++index) {
    Result<Buffer> sectors = co_await disks[index]->read_past_errors(range);
    if (!sectors) co_return tl::make_unexpected(sectors.error());
    reading.add(index, std::move(*sectors));
  }
  co_return reading;
}

}  // namespace

Task<Result<std::optional<std::string>>> find_lost_guest(std::vector<RawDisk*> disks,
                                                         Cluster cluster) {
  const Layout& layout = cluster.layout;
  if (layout.will_sectors == 0) co_return std::nullopt;
  const Range all = Range::between(layout.will_heads(1).first, layout.will(1).first);
  const Result<Reading> heads = co_await read_each(disks, cluster, all);
  if (!heads) co_return tl::make_unexpected(heads.error());
  for (HostId id = 1; id <= layout.host_ids; ++id) {
    const std::optional<Head> head = find_head(*heads, layout, id).head;
    if (!head || head->listed.defined == 0) continue;
    const Range space = layout.will(id);
    const Result<Reading> will = co_await read_each(disks, cluster, space);
    if (!will) co_return tl::make_unexpected(will.error());
    const Buffer sectors = find_blob(*will, space, head->index);
    const std::string packed = sectors ? decode_blob(head->index, *sectors) : "";
    const Index index = decode_index(packed, *head, layout).value_or(Index());
    for (const Item& item : index.items) {
      if (item.sure && item.state == Item::State::kListed && item.defined != Defined::kNone &&
          with_receipt(*will, space, item).none())
        co_return item.lease;
    }
  }
  co_return std::nullopt;
}

}  // namespace tenure::wills
