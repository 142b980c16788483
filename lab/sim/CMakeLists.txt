lockstep_module(sim lockstep_check lockstep_net lockstep_ops lockstep_virtual Threads::Threads)
