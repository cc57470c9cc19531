# The first bank: three seats and a spare. This service's name is everybody's --join.
apiVersion: v1
kind: Service
metadata: {name: allback-bank0}
spec:
  clusterIP: None
  # No replica is ready before there is a leader, and they need each other's addresses to elect one.
  publishNotReadyAddresses: true
  selector: {app: allback-bank0}
  ports: [{name: bank, port: 7400}]
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: allback-bank0}
spec:
  serviceName: allback-bank0
  replicas: 4
  podManagementPolicy: Parallel
  # Replicas of two releases do not work together, so a new image must not be rolled out one by one.
  updateStrategy: {type: OnDelete}
  selector: {matchLabels: {app: allback-bank0}}
  template:
    metadata: {labels: {app: allback-bank0}}
    spec:
      # This must be longer than ALLBACK_DRAIN_TIMEOUT.
      terminationGracePeriodSeconds: 45
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - {topologyKey: kubernetes.io/hostname, labelSelector: {matchLabels: {app: allback-bank0}}}
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 7400
        fsGroup: 7400
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: replica
          image: allback:0.1.0
          args: [bank, --bank=0, --dir=/var/lib/allback/bank, "--listen=0.0.0.0:7400", --stay-stopped]
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: ALLBACK_ADVERTISE, value: "$(POD).allback-bank0:7400"}
            - {name: ALLBACK_DOMAIN, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            - {name: ALLBACK_JOIN, value: "allback-bank0:7400"}
            - {name: ALLBACK_CREDENTIALS, value: /etc/allback}
            - {name: ALLBACK_DRAIN_TIMEOUT, value: 30s}
          ports: [{name: bank, containerPort: 7400}]
          # There is no liveness probe: to restart a replica that waits for the others would only cost it its vote.
          readinessProbe:
            exec: {command: [allback, ready, --no-takeover, --connect-timeout=5s]}
            periodSeconds: 5
            timeoutSeconds: 15
          resources: {requests: {cpu: "2", memory: 7Gi}, limits: {memory: 7Gi}}
          securityContext: {allowPrivilegeEscalation: false, capabilities: {drop: [ALL]}}
          volumeMounts:
            - {name: data, mountPath: /var/lib/allback}
            - {name: credential, mountPath: /etc/allback, readOnly: true}
      volumes:
        - {name: credential, secret: {secretName: allback-replica}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 64Gi}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: allback-bank0}
spec:
  # A majority of the seats. A spare that finds no node must not keep every other from being drained.
  minAvailable: 2
  selector: {matchLabels: {app: allback-bank0}}
