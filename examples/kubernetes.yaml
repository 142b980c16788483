# One edge, from the image that ./run image builds. See docs/manual/your-site.md.
# Its files are in a secret: kubectl create secret generic lockstep-edge --from-file=node/
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: lockstep-edge
spec:
  # A key is one host's. For a second host, copy this file and give it another name and secret.
  replicas: 1
  serviceName: lockstep-edge
  selector:
    matchLabels: { app: lockstep-edge }
  template:
    metadata:
      labels: { app: lockstep-edge }
    spec:
      # For multicast outputs or a second line, add hostNetwork: true.
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 15
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      containers:
        - name: edge
          image: localhost/lockstep:0.5.0
          securityContext:
            readOnlyRootFilesystem: true
            allowPrivilegeEscalation: false
            capabilities: { drop: [ALL] }
          # A pod has no real-time priority. With the static CPU manager, these cores are its own.
          resources:
            limits: { cpu: "2", memory: 1Gi }
          volumeMounts:
            - { name: files, mountPath: /etc/lockstep, readOnly: true }
            - { name: state, mountPath: /var/lib/lockstep }
      volumes:
        - name: files
          secret: { secretName: lockstep-edge, defaultMode: 0440 }
  volumeClaimTemplates:
    - metadata: { name: state }
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: 10Gi }
