add_library(platform STATIC alarm.cc buffer_pool.cc deputy.cc disks/block_paths.cc
  disks/break_watch.cc disks/designators.cc
  disks/direct_disk.cc disks/direct_file.cc disks/host_queues.cc
  disks/local_devices.cc disks/local_layers.cc
  disks/nfs_slots.cc disks/server_mounts.cc
  disks/lun_guard.cc disks/mounted_devices.cc disks/multipath.cc disks/path_keeper.cc
  disks/slot_format.cc
  disks/nbd_address.cc disks/nbd_cut_watch.cc disks/nbd_disk.cc disks/nbd_link.cc disks/open_disk.cc
  disks/nfs_watch.cc disks/path_watch.cc disks/slots.cc disks/write_token.cc
  event_loop.cc io_rings.cc io_threads.cc listener.cc log.cc
  log_queue.cc ordinary_pages.cc procfs.cc programs.cc residence.cc unix_socket.cc)
target_link_libraries(platform PUBLIC base asio PRIVATE PkgConfig::nbd)

tenure_test(platform_test SOURCES buffer_pool_test.cc deputy_test.cc disks/block_paths_test.cc
  disks/break_watch_test.cc disks/designators_test.cc
  disks/direct_disk_test.cc disks/host_queues_test.cc
  disks/local_devices_test.cc disks/nfs_watch_test.cc disks/path_watch_test.cc
  disks/lun_guard_test.cc disks/nbd_disk_test.cc disks/path_keeper_test.cc
  event_loop_test.cc log_queue_test.cc LIBRARIES disk_client platform)
target_compile_definitions(platform_test PRIVATE TENURE_DISK="$<TARGET_FILE:tenure-disk>")
add_dependencies(platform_test tenure-disk)

add_library(disk_list STATIC disks/disk_list.cc disks/head_starts.cc disks/seen_clusters.cc)
target_link_libraries(disk_list PUBLIC platform protocol)
