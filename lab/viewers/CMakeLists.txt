lockstep_module(audience lockstep_check lockstep_hls lockstep_http)
if(TARGET audience_test)
  target_link_libraries(audience_test PRIVATE lockstep_real lockstep_viewers)
endif()
