#include "platform/disks/seen_clusters.h"

#include <fcntl.h>
#include <unistd.h>

#include <cstring>

#include "platform/file_descriptor.h"

namespace tenure {

std::filesystem::path SeenClusters::file_of(const Cluster& cluster) const {
  return folder_ / fmt::format("cluster-{:016x}", cluster.origin);
}

Cluster SeenClusters::recall(const Cluster& cluster) const {
  const FileDescriptor file(open(file_of(cluster).c_str(), O_RDONLY | O_CLOEXEC));
  Bytes headers(Layout::kHeaders.count * kSectorBytes);
  if (!file || read(file.get(), headers.data(), headers.size()) != std::ssize(headers)) return {};
  return decode_headers(headers).cluster;
}

Cluster SeenClusters::newest(const Cluster& seen) const {
  const Cluster recalled = recall(seen);
  return is_newer(recalled, seen) ? recalled : seen;
}

// It is rewritten in place, as either of its sectors will do.
Result<> SeenClusters::remember(const Cluster& seen) const {
  if (!is_newer(seen, recall(seen))) return {};
  const std::filesystem::path path = file_of(seen);
  const Buffer headers = encode_headers(seen, 0).data;
  std::error_code ignored;
  std::filesystem::create_directories(folder_, ignored);
  const FileDescriptor folder(open(folder_.c_str(), O_DIRECTORY | O_CLOEXEC));
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_DSYNC | O_CLOEXEC, 0644));
  if (folder && file &&
      write(file.get(), headers->data(), headers->size()) == std::ssize(*headers) &&
      fsync(folder.get()) == 0)
    return {};
  return failure("cannot write {}: {}", path.string(), std::strerror(errno));
}

Generation SeenClusters::last_renewal(const Cluster& cluster) const {
  const FileDescriptor file(open((file_of(cluster) += ".pulse").c_str(), O_RDONLY | O_CLOEXEC));
  Bytes bytes(kSectorBytes);
  const SectorView sector = sector_at(bytes, 0);
  if (!file || read(file.get(), bytes.data(), bytes.size()) != std::ssize(bytes) ||
      !is_intact(sector, cluster.origin, 0))
    return 0;
  return FieldReader(sector).get<Generation>();
}

void SeenClusters::note_renewal(const Cluster& cluster, Generation reached) const {
  ExtentBuilder out(cluster.origin, 0);
  out.begin_sector().put(reached);
  const Buffer sector = out.finish().data;
  const FileDescriptor file(
      open((file_of(cluster) += ".pulse").c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0644));
  if (file) std::ignore = write(file.get(), sector->data(), sector->size());
}

}  // namespace tenure
